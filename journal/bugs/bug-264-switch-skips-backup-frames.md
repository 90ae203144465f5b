# 264: a switch to a backup skips up to 80 ms silently (fixed)

- **Found by:** the [independent check under load](../check-under-load.md). Both sources numbered their frames by one clock, and each track started its groups at another phase.
- **Symptom:** A main source stalls on a healthy mesh. Of 50 tracks at 50 frames/s, one lacks one frame and another two, with no gap. Their backup has those frames, and starts at its next group.
  `docs/clients.md` promises the group that was open when the last delivered frame was published. a244c1b, 7183802b and b04fe498 lose the same frames.
- **Cause:** A deliberate tolerance. By D8 the backup starts at its join point with no `SEEK`, unless that is over `MAX_SKIPPED_TIME`, 80 ms, after the last delivered frame ([215](bug-215-switch-skips-detection-time.md)).
- **Fix:** The tolerance is half of the backup's mean frame interval, and at most 80 ms. With 1.5 intervals the simulator lost nothing, but real processes lost a frame: a flush had delayed the last delivered one.
- **Limit:** A frame is dated by its arrival. One that a flush has delayed by over 1.5 intervals, as on a busy edge, can still hide that much of the backup. That is the cause of [263](bug-263-switch-behind-full-uplink.md) too.
- **Cost:** One or two more tracks in 25 take a `SEEK` and repeat a group.
- **Test:** `short_stalls::switch_omits_no_frame_at_any_phase_of_a_group`, of which 1 case in 36 failed before.
