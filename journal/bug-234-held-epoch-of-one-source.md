# 234: a held epoch does not fill the time between two later ones of its source (open)

- **Found by:** seed 713307.
- **Symptom:** A publisher keeps one epoch running, ends a second during an outage of its relay, and starts a third 5.5 s later. The subscriber goes from the second to the third, with no gap for the first.
- **Cause:** By reading: the recovery before a new epoch takes only the epochs of lesser sources for backups (`iter_backups`), and the choice of an ended backup ignores one that still runs.
- **Fix:** None tried. Comparing ranks instead of sources would also change every restart of a track within one source.
- **Test:** `seeds::scenario_held_epoch_of_one_source_713307_passes`, which is expected to fail.
