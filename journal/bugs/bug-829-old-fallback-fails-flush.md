# 829: Status 1 after a lossless failover to a relay of 0.4.0

- **Found by** an independent model tester (core fixes). It came with the fix of [112](bug-112-status-0-after-loss.md), and was in no release.
- **Symptom.** In a rolling upgrade, an upgraded origin lost its hub, and `pub` moved to an older fallback. Every frame arrived, and `pub` exited with 1.
- **Cause.** The publisher waited for an origin to end the `OUTAGE`, and an older one ignores that message.
- **Fix.** A relay's `HELLO` has `reports_drains` for clients too. A publisher forgets its outages while it has a working session with a relay that lacks it.
- **Cost.** With such an origin, an outage that spans the move is not detected, as in 0.4.0.
- **Test.** `flush_reports::unanswered_outage_is_a_loss_only_at_a_fallback_that_can_answer`, which fails without the fix, and `e2e/cases/run.sh 829`, which needs the executable of 0.4.0.
- **Since then.** The rule, its half of that test and the script went with the support for 0.4.0.
