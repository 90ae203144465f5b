# Bug 308: renewal and failover

Found by an independent model tester (clients). A renewal and a failover ended a client.

- Cause: Only one session got `TOKEN`, and ended tracks outside the grant were announced again.
- Fix: Every session renews, and `PUBLISH_GRANT` makes a publisher withdraw those tracks.
- Test: `token_renewals`.
