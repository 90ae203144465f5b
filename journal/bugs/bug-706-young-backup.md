# 706: a young backup's catalog switched late

- **Found by:** an independent model tester (fixes of the core).
- **Symptom:** The main source dies with its origin 1 to 3.5 s after a backup has started. The backup's video started after 0.9 s, and its catalog after 5.0 s. At 49c0647 both took 0.9 s.
- **Cause:** A regression from the fix of [202](bug-202-dropped-tails.md). Each track decided its wait from the start of its own break, which an idle track knows only to within 5 s.
  The same error ended the catalog's wait up to 5 s before the video's, if the backup began after the break.
- **Fix:** The wait counts from the latest break start of any delivered track of the source (`tail_waits.rs`).
- **Not done:** Using that time for the end reason too. A starved track, or one at a split publisher's other origin, can lack records from before it, and would lose them as `superseded`.
  The idle catalog of such a switch therefore still ends as `lost`, and `unreachable_epochs::idle_track_is_superseded_by_a_backup_that_began_before_the_break` is expected to fail.
- **What failed:** Using it for a stalled epoch that has a route. A frozen source's idle track then ended as `lost` before its probe was answered (`saved/idle-track-probe-735490.ron`).
- **Cost:** An idle track waits up to 5 s longer for a source that starts after the break, as its video always has.
- **Test:** `unreachable_epochs::idle_track_switches_together_with_the_video_of_its_source`: 26 of 30 cases failed before, by up to 7.9 s. `e2e/cases/run.sh 706` runs real processes.
