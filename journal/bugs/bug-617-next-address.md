# Bug 617: next address

Found by an independent model tester (field). A client never left a full address of a name.

- Cause: Each attempt started at the first address.
- Fix: It starts after the one that refused the last session.
- Test: `resolver::tests::starts_after_the_address_that_refused_a_session`.
