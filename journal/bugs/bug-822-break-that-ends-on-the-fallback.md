# 822: Status 1 after a publisher's short break that ended on its fallback

- **Found by** an independent model tester (core).
- **Symptom.** After a 4 s break, the fallback answered first. Every frame arrived, but `pub` later exited with 1.
- **Cause.** Clips that had ended 5.5 to 9 s before the break expired in it, which counted as a loss between two origins.
- **Fix.** That of [819](bug-819-status-1-without-loss.md): an outage extends the retention, so they do not expire.
- **Test.** `flush_results::restart_of_the_only_origin_during_a_flush_loses_nothing_and_succeeds`, and `e2e/cases/core/status_without_loss.py`.
