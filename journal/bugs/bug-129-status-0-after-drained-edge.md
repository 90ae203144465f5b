# 129: status 0 after a viewer had waited for its drained edge

- **Found by:** an independent model tester (fixes of the core).
- **Symptom:** A viewer's only edge got SIGTERM, and started again 18 s later. The viewer got a gap, and `pub` exited with 0. After SIGKILL it exited with 1.
- **Cause:** The drain of a leaf causes no `OUTAGE`, because its viewers may have gone. `LONG_OUTAGE` shared that exception.
- **Fix:** It no longer does. It fails a flush only together with a subscriber that has returned to a loss.
- **Tests:** `flush_reports::subscriber_that_waits_for_its_drained_edge_fails_the_flush_exactly_if_it_loses_frames`, and `e2e/cases/run.sh 129`.
