# 549: A lift at the encoder's gateway left no catalog

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After a denial was lifted at the encoder's gateway, `catalog.json` was not found until the encoder reconnected, so no player started. 0.4.0 did not have this bug.
- **Cause:** A denial cancels the copy of a track, so the catalog counted as never served, and was not requested again.
- **Fix:** A catalog whose copy was cancelled by a denial stays expected.
- **Test:** `lifted_denial_loses_catalog.py`, which failed before and must pass in CI.
