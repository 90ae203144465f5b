# 713: a live epoch yielded with no fault

- **Found by:** seed 725006.
- **Symptom:** A source ends a track that has been idle for 5 s, and starts it again at once. 0.4 s later the new epoch is interrupted by 1.5 s of another source's older frames.
- **Cause:** The end record followed an unusual silence, so `detect_backlog` assumed that it had waited at its publisher for up to 1.5 s. That time then counted as a restart, which a backup replaces.
- **Fix:** An end that follows a longer silence than any backlog dates the track's delivery by its arrival. The track was idle before that end in any case.
- **Test:** The saved scenario `idle-end-before-restart-725006`, which failed before.
