# Bug 615: renewal closes session

Found by an independent model tester (clients). A renewal closed a second active session.

- Cause: Other sessions were redialled at `GRANT`.
- Fix: Each renews in place. Edits wait for every working active session.
- Test: `token_renewals::renewal_closes_no_session`.
