# 234: a held epoch did not fill the time between two later ones of its source

- **Found by:** seed 713307.
- **Symptom:** A publisher keeps one epoch running, ends a second during an outage of its relay, and starts a third 5.5 s later. The subscriber went from the second to the third, with no gap for the first.
- **Cause:** The recovery before a new epoch took only the epochs of lesser sources for backups (`iter_backups`), and the choice of an ended backup ignores one that still runs.
- **Fix:** An earlier epoch of the same source is a backup too, if it still runs and has a route, and only for the time before the new epoch (`iter_running_predecessors`). An ordinary restart, whose predecessor has ended, is unchanged.
- **Test:** The saved scenario `held-epoch-of-one-source-713307`, which failed before.
- **Open:** The whole seed still fails with the same violation. Its new shrunk form also has a crash of the publisher, 5 s after the third epoch's start. It is not diagnosed, and `seeds::scenario_silent_switch_713307_passes` is expected to fail.
