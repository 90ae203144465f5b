# 532: one broadcast's retraction made the next drain of its siblings a switch

- **Found by:** reading, by the model that fixed 528. It was not run on real processes.
- **Symptom:** A broadcast that a session announced within 20 s of retracting any other got a random source id, which its next session would not share.
- **Cause:** The time of the last retraction was kept for the session.
- **Fix:** It is kept for each name.
- **Cost:** None.
- **Test:** `ingest::source_ids::tests::retraction_changes_the_id_of_its_own_broadcast_only`. The Rust test fails in a build that has the fix disabled.
