# 259: a restart of a sparse track was followed by a needless switch

- **Found by:** seed 3000909, with no fault. It passes at a244c1b, where its epochs overlap and do not end.
- **Symptom:** A source restarts a track that has had two frames, 1.7 s apart, and has been idle for 4 s. When the backup ends, its frames of those 5 s interrupt the new epoch.
- **Cause:** The second frame was taken for the start of a backlog, which dates the delivery 1.5 s earlier. Only a later frame ended that assumption, and an end record did not.
  The time up to the restart thus counted as undelivered. The fix of [713](bug-713-needless-switch.md) only kept the end from starting such an assumption.
- **Fix:** A later end or group start ends the assumption too.
- **Test:** `late_epochs::restart_of_an_idle_track_is_not_interrupted_by_its_backup` and the saved scenario `needless-switch-3000909`. Both failed before.
