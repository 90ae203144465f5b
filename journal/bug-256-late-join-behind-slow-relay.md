# 256: an epoch starts late behind a slow relay and a slow reader (open)

- **Found by:** seed 731927, which passes at dc42c73.
- **Symptom:** One publisher runs three epochs of a path, through a 9 s cut, a slow relay and a slow reader. One epoch starts at group 35, although it was requested before it began.
- **Cause:** Not diagnosed.
- **Fix:** None tried. It is not known which fix caused it, so none was undone.
- **Test:** `seeds::scenario_late_join_731927_passes` is expected to fail.
