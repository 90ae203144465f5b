# 264: a switch to a backup skips up to 80 ms silently (open)

- **Found by:** the [independent check under load](../check-under-load.md). Both sources numbered their frames by one clock, and each track started its groups at another phase.
- **Symptom:** A main source stalls on a healthy mesh. Of 50 tracks at 50 frames/s, one lacks one frame and another two, with no gap. Their backup has those frames, and starts at its next group.
  `docs/clients.md` promises the group that was open when the last delivered frame was published. a244c1b, 7183802b and b04fe498 lose the same frames.
- **Cause:** A deliberate tolerance. By D8 the backup starts at its join point with no `SEEK`, unless that is over `MAX_SKIPPED_TIME`, 80 ms, after the last delivered frame ([215](bug-215-switch-skips-detection-time.md)).
- **Fix:** None tried. The tolerance could be one frame interval of the track, within which no frame can be missing. Each further `SEEK` costs a round trip and repeats a group.
- **Test:** `e2e/cases/run.sh 264`, which is expected to fail.
