# Bug 308: renewal and failover

Found by an independent model tester (clients). A renewal and a failover ended a client.

- Cause: Only one session got `TOKEN`, and ended tracks outside the grant were announced again.
- Fix: Every session renews, and `PUBLISH_GRANT` makes a publisher omit those tracks on other sessions. Withdrawing them caused [116](bug-116-renewal-drops-tail.md).
- Test: `token_renewals`.

**A mistake in the fix.** A revoked track stayed in `ended_tracks` after the sweep had removed it, and `pub` panicked at its release. `renewal_and_failover.py narrow` showed that, and CI requires it.
