# 416: A declared end let a publisher write after its token had expired

- **Found by** an independent model reviewer. It came with the fixes of [819](bug-819-status-1-without-loss.md) and [116](bug-116-renewal-drops-tail.md), and was in no release.
- **Symptom.** A publisher announced a distant end and kept writing. Subscribers got frames that were made 14 s after the expiry, or 33 s with a renewal in between.
- **Cause.** Both fixes trusted the publisher's own statement that a track had ended.
- **Fix.** An expired session stays only if the origin has each end record, and any record closes it. A replaced grant ends with its token's expiry or revocation.
- **Cost.** If the origin must fetch from an expired publisher, the session closes and the flush fails.
- **Test.** `e2e/cases/guards/declared_end.py`.
