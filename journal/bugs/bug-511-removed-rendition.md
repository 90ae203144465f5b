# 511: a removed rendition took a healthy encoder off air

- **Found by:** an independent model tester (gateway).
- **Symptom:** The encoder removed an audio track from its catalog and stopped writing it. The backup went on air.
- **Cause:** Removals were not followed, so the track stayed continuous.
- **Fix:** The gateway keeps each catalog's current content, with merge patches applied. A video or audio track that none names ends after 300 ms without input, which is before it can stall its source.
- **Cost:** Viewers of a removed rendition see an abort at its first pause, unless the encoder has finished it.
- **Test:** `gateway::catalogs::ends_a_silent_rendition_that_the_catalog_has_removed`, which fails with the old gateway.
