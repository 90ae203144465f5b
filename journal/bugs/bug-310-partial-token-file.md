# Bug 310: partial token file

Found by an independent model tester (operator). A partly written token ended clients.

- Cause: A refused renewal was final.
- Fix: A truncated signature is ignored, and a relay that refuses a token is redialled with the previous one.
- Test: `token_renewals::refused_renewal_leaves_the_previous_token_in_use_until_that_is_refused`.
