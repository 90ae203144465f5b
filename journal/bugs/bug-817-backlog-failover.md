# 817: A standing backlog made a failover resend the whole cache

- **Found by** an independent model tester (core).
- **Symptom.** An uplink lagged by 1 to 1.5 s for 14 s, and the origin restarted. Viewers were 7.7 s late, and `pub` exited with 1 although nothing was lost.
- **Cause.** A session recorded a checkpoint only when it had nothing to send, so what the relay read during a backlog never counted as acknowledged.
- **Fix.** A session with a backlog records one at each heartbeat, for the time of its oldest unsent record.
- **Cost.** One pass over the publisher's tracks for each heartbeat of a backlog.
- **Test.** `publisher_backlog::failover_in_a_standing_backlog_resends_only_that_and_succeeds`, in which the new origin read over 370 frames before, against a bound of 225.
