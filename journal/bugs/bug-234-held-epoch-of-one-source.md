# 234: a held epoch did not fill the time between two later ones of its source

- **Found by:** seed 713307.
- **Symptom:** A publisher keeps one epoch running, ends a second during an outage of its relay, and starts a third 5.5 s later. The subscriber went from the second to the third, with no gap for the first.
- **Cause:** The recovery before a new epoch took only the epochs of lesser sources for backups (`iter_backups`), and the choice of an ended backup ignores one that still runs.
- **Second cause:** The whole seed also failed for a subscriber with a `max_lag`, which runs no recovery, and so neither got nor was told of the first epoch's frames of that time.
- **Fix:** A source runs [one epoch of a path at a time](../one-running-epoch.md), so the first epoch ends when the second starts. An earlier fix, which took a running epoch of the same source for a backup, is deleted.
- **Test:** The saved scenarios `held-epoch-of-one-source-713307` and `silent-switch-713307`, which failed before.
