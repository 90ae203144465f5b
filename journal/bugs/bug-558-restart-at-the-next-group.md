# 558: an encoder that restarted at its next group number continued the old subscription

- **Found by:** an independent model tester (gateway fixes).
- **Symptom:** An encoder crashed in group 6, and its next run with the same `--hop` began at group 7 with another catalog. One subscription had frames of both.
- **Cause:** The fix of 542 took the next group number for proof of the same content. A viewed catalog limited that to about 25 frames, and the fix of 537 extended it to viewers without one.
- **Fix:** After a session that has stopped, the next must repeat a group. Only a catalog may begin with its next one.
- **Cost:** An encoder whose repeated groups begin exactly after the last known one causes a retraction, as a later one does.
- **Test:** `egress::overlap::tests::does_not_continue_a_stopped_session_after_missing_groups`, which had expected the old result for that group, and `e2e/cases/run.sh 558`.
