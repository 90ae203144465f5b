# 542: a restarted encoder with the same hop continued its old tracks

- **Found by:** an independent model tester (fixes at the edge).
- **Symptom:** A WebSocket encoder crashed, and returned within 3 s with another catalog and higher group numbers. A viewer got about 25 of its frames under the old catalog.
- **Cause:** The fix of 537 made that a migration, as it already was over QUIC. Only a repeated group could show that the content differs.
- **Fix:** If the old session had stopped, the new one must repeat a group (bug 558). Otherwise the broadcast is retracted before any of its frames.
- **Cost:** An encoder that returns after more than the 2 s that it repeats causes a retraction instead of a gap.
- **Test:** `egress::overlap::tests::does_not_continue_a_stopped_session_after_missing_groups`, and `e2e/cases/run.sh 542`. The Rust test fails in a build that has the fix disabled.
