# Bug 804: ls prefixes

Found by an independent model tester (clients). `ls` listed one of a token's prefixes.

- Cause: It stopped at the first `Synced`.
- Fix: It waits for each prefix.
- Test: `operations::grants::lists_every_prefix_of_the_grant`.
