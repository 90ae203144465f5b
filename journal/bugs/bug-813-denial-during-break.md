# 813: a track that was denied during a break ended as `lost`

**Found by** an independent model tester (known items).

**Cause.** `DENY` only preceded a withdrawal, and a new session has no route to withdraw.

**Fix.** A relay answers the `RESUME` of a track that it denies with `DENY`.

**Not covered.** A denial at the origin alone, of which the edge has not heard.

**Test.** `denials::track_that_is_denied_during_a_break_ends_as_denied`, and `e2e/cases/known/denial_during_break.py`.
