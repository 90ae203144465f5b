# 217: a switch during a relay's restart skipped the outage

**Found by** an independent model tester (core). The main source stopped while the edge was down for 5 s. The backup then started at the live edge, with no gap.

**Cause.** A relay stored a join time as a `Timestamp`, which cannot precede its start. It announced every older group as no older than its uptime, and the subscriber took that for the main source's last publication time.
The simulator's processes start with large clocks, so it never showed this.

**Fix.** The join time wraps below zero, and an announcement has its true age.

**Test.** `store::track::tests::announces_a_join_age_that_exceeds_the_uptime`, and `e2e/cases/chaos/switch_during_relay_break.py fault=restart`.

**With the fix disabled,** the unit test failed.
