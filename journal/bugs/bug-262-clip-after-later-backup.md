# 262: a backup's clip followed the next epoch of its source

- **Found by:** seed 5400556, in which both sources freeze and no link fails.
- **Symptom:** A backup writes one frame, and starts its path again. The new epoch replaces a stall of the main source, and the clip is delivered after it.
- **Cause:** An ended epoch that precedes a started one is passed over when it is next reviewed. The replacement started the later epoch without such a review, and the switch that followed in the same call took the clip as the first one that waited.
- **Fix:** The start of a waiting epoch makes that check too. The clip is reported as skipped.
- **Test:** The saved scenario `clip-after-later-backup-5400556`, which failed before. Three attempts at a scripted one passed without the fix.
