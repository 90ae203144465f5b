# 709: a main encoder yielded to a young backup that lacked the same track (partly fixed)

- **Found by:** an independent model tester, as a lead. The model that tried it reproduced it.
- **Symptom:** Both catalogs named audio that neither encoder created. 3 s after its start the main encoder yielded to the backup, which had begun 1 s later, and that stayed on air. In the other order the main encoder stayed.
- **Cause:** A continuous track has 3 s for its first frame. Until then the backup counts as healthy ([bug 701](bug-701-broken-backup.md)), and a stalled source does not return.
- **Fix:** A source whose overdue tracks have never begun yields only to a backup that is 4 s old, by when that has shown the same failure. A source that has yielded already needs no such age, so its backup's move causes no return.
- **What remains:** A main source that has had the track still yields at once to a new backup that lacks it. The same wait there would delay every backup that is started as a repair by 4 s.
- **Not built:** Announcing a held track as stalled until its first frame, which changes how subscribers treat every young backup.
- **Cost:** A main source that never sends a track is replaced 4 to 5 s after its backup's start at the earliest.
- **Test:** `continuous_tracks::main_source_without_audio_yields_only_to_a_young_backup_that_has_it`, 12 of whose 24 cases fail without the fix, as does `e2e/cases/run.sh 709`. `main_source_that_has_lost_its_audio_does_not_yield_to_a_new_backup_without_audio` is expected to fail.
