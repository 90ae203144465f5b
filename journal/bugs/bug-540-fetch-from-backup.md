# 540: a fetch returned the backup encoder's group

- **Found by:** an independent model tester (fixes at the edge).
- **Symptom:** After a drain during a silence that both encoders shared, fetches of earlier groups returned the backup's.
- **Cause:** A regression of the fix of 507, which identified the earlier epoch by one frame alone.
- **Fix:** The epoch must also have the same source id.
- **Cost:** An encoder without a hop id has no earlier epoch.
- **Test:** `gateway::fetches::finds_the_groups_of_an_earlier_session_and_not_those_of_another_encoder`, now with a shared silence, and `e2e/cases/run.sh 540`. The Rust test fails in a build that has the fix disabled.
