# 207: a suspended subscriber missed clips silently

**Found by** an independent model tester (field). After a pause of 30 s that its clock omitted, 6 of 10 clips had no event.

**Cause.** The time of a request omitted the pause, while remote ages included it.

**Fix.** A subscriber compares each `CLOCK` with the last of the same relay process, on any session, and adds omitted time to its own clock.
`CLOCK` follows the first `ACK`, so no message changes.

**Not covered.** A suspension during which every relay of the subscriber restarts. `CLOCK_BOOTTIME` is not read.

**Test.** `clock_faults::suspended_subscriber_gets_each_clip_or_its_skip`, and `e2e/cases/field/suspended_host.py`.
