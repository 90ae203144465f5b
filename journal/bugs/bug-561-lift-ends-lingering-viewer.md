# 561: a viewer that waited through a short denial was refused after the lift

- **Found by:** an independent model tester (fixes of clients and gateway).
- **Symptom:** A relay and the encoder's gateway denied a match for 0.3 or 1 s. The broadcast was announced again, but `moq export ts --linger 60s` was refused its catalog, and exited with 1.
- **Cause:** A gateway refuses a track for 2 s after a relay's denial, or until it is listed again, so that the MoQ library does not serve it from its cache. Another track returned before the catalog, and announced the broadcast.
- **Fix:** That refusal ends with the broadcast in which the track was denied, as does the cache. On the next announcement, a request waits for the listing like any other.
- **Cost:** A request for a track that is still denied then fails after 2 s as not found, as later ones did already.
- **Test:** `gateway::access::broadcast_that_returns_from_a_denial_waits_for_its_other_tracks`, and `e2e/cases/run.sh 561`, which both fail without the fix.
