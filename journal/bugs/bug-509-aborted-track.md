# 509: an aborted track was never requested again

- **Found by:** an independent model tester (gateway).
- **Symptom:** 17 s after the encoder had created it again, viewers got `NotFound`.
- **Cause:** An abort after content counted as the end, and later catalogs added only new names.
- **Fix:** A named track is requested until it is served. Its mesh track stays open, and marks the abort with a group abort directly after the track's properties, which older gateways ignore. Continuing group numbers continue the epoch, and lower ones start another.
- **Cost:** None known.
- **Test:** `gateway::catalogs::copies_a_track_that_is_aborted_and_created_again`, which fails with the old gateway.
