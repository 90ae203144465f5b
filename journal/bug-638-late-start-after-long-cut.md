# 638: a live epoch is not started after a long cut of its publisher (open)

- **Found by:** seed 731203, which passes at dc42c73.
- **Symptom:** One publisher runs three epochs of a path behind a slow relay, and is cut off for 19 s. 10 s after its return, a subscriber still has no running epoch of that path.
- **Cause:** Not diagnosed.
- **Fix:** None tried. It is not known which fix caused it, so none was undone.
- **Test:** `seeds::scenario_late_start_731203_passes` is expected to fail.
