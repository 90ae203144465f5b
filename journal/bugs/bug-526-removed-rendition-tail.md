# 526: a removed rendition lost its last frames

- **Found by:** an independent model tester (clients).
- **Symptom:** After a 1.5 s break of the encoder's link, its catalog overtook a rendition that it had finished and removed. The viewer lost 45 frames.
- **Cause:** A regression of the fix of 511, which ended a removed track after 300 ms without input so that it could not stall its source. The pause may be the network's.
- **Fix:** The track stays until the encoder ends it, or for 10 s without input. Meanwhile the gateway repeats its properties every 100 ms, which keeps the source live.
- **Cost:** Viewers of a removed track that the encoder never ends see its abort after 10 s.
- **Test:** `gateway::catalogs::delivers_the_groups_of_a_removed_rendition_that_its_catalog_has_overtaken`, which fails with the old gateway. The scripts of 511 and 526 hold.
