# Bug 307: slow name server

Found by an independent model tester (operator). A silent first name server prevented every dial.

- Cause: The connect timeout included the lookup.
- Fix: A lookup is outside that timeout, and after 250 ms the last known addresses are dialled.
- Test: `dial::tests::name_resolution_does_not_count_toward_the_connect_timeout`.
