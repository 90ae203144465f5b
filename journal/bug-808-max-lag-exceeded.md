# 808: `max_lag` did not bound the lag after a reconnect, or of a slow reader

**Found by** an independent model tester (clients): 8 s and 20 s with `--max-lag 500ms`.

**Cause.** A subscriber fetched every missing record, however long that took. Its queue of 1 MiB was invisible to the relay.

**Fix.** A running delivery whose repair has taken `max_lag` skips to the newest group, with an `overload` gap. The driver stops reading while its oldest event is half of `max_lag` old.

**Test.** `subscriber_recovery::max_lag_bounds_the_delay_after_a_reconnect`, which failed before, and `e2e/cases/clients/max_lag_exceeded.py reader`.

**Open.** `max_lag_exceeded.py reader` still had 18.3 s of lag on a release build, and is expected to fail. That is undiagnosed.
