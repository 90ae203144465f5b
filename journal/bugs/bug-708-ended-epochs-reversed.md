# 708: an ended epoch followed a later one of its source

- **Found by:** seeds 712419, 723196, 735087 and 739241.
- **Symptom:** After a break, epochs of one publisher that had ended were delivered out of order. In the last two seeds, a detached epoch ended as `lost` for a lesser one of the same publisher.
- **Cause:** Three choices ignored the order. An epoch that had waited for a route went before the earlier ones of its source. An ended backup went before the next epoch although it began after it. And a backup whose end a cut-off origin had dated too late followed its own successor.
- **Fix:** The earliest waiting epoch of that source goes first. A backup must begin before the next epoch, and an ended one that has not started never follows a later epoch of its source. Applied to started ones too, that rule lost the tail of an epoch that had outlived its successor (`outlived-successor-713307`). Nor does any replace one that is only detached.
- **Test:** The saved scenarios `awaited-epochs-reversed-723196`, `later-backup-first-723196`, `detached-lesser-epoch-735087` and `backup-after-later-epoch-712419`, which failed before.
