# 808: `max_lag` did not bound the lag after a reconnect, or of a slow reader

**Found by** an independent model tester (clients): 8 s and 20 s with `--max-lag 500ms`.

**Cause.** A subscriber fetched every missing record, however long that took. A slow reader's backlog was in its queue of 1 MiB, and then in the socket's buffers.
The relay skips only records that wait in its own cache, and had written these at once.

**Fix.** A running delivery whose repair has taken `max_lag` skips to the newest group, with an `overload` gap. The driver stops reading while its oldest event is half of `max_lag` old.
If the application has thus delayed the link by `max_lag`, the subscriber starts no group until it has read the backlog, and then skips to the newest. `sub --json` writes each line at once if it has a `max_lag`.

**Tried.** The bound on the queue alone left 18.3 s. With the skip, but with batches of 32 KiB on stdout, it was 3.6 s, of which the pipe holds 1.3 s.

**Tests.** `subscriber_recovery::max_lag_bounds_the_delay_after_a_reconnect`, `max_lag::slow_application_skips_what_waits_in_the_socket`, and `e2e/cases/clients/max_lag_exceeded.py`.

**With the fix disabled,** each simulator test failed.
