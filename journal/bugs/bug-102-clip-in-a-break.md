# 102: A confirmed clip vanished in a subscriber's short break

- **Found by** independent model testing (delivery, history).
- **Symptom.** A clip was confirmed during a 4 s break, its origin crashed, and the subscriber got no event for it.
- **Cause.** The origin had the only copy once the publisher had left.
- **Fix.** A flush lasts until its records have expired, so the publisher's cache serves every recovery ([design and costs](../flush-duration.md)).
- **Test.** `confirmations::relay_crash_at_any_time_of_a_flush_loses_nothing`.
- **Seen failing.** With the flush completing at its confirmation, 42 of the test's 924 cases fail.

**Script.** `confirmed_clip_in_short_break.py` held its break until `pub` exited. It now keeps its 4 s break, crashes the origin during the wait, and requires status 0. 0.4.0 loses 10 of 10 frames silently in both modes.
