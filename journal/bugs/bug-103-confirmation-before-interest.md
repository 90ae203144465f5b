# 103: Confirmation preceded the interest

- **Found by** independent model testing (history, delivery, operator).
- **Symptom.** Behind a stall or long links, or at a restarted origin with no link, a crash lost a confirmed clip silently.
- **Cause.** A 750 ms timer stood for the arrival of all interest.
- **Fix.** A flush lasts until its records have expired, so the publisher's cache serves every recovery ([design and costs](../flush-duration.md)). A relay confirms only after a neighbour has acknowledged later output.
- **Test.** `confirmations::relay_crash_at_any_time_of_a_flush_loses_nothing`.
- **Seen failing.** With the flush completing at its confirmation, 42 of the test's 924 cases fail.
