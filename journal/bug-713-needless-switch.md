# 713: a live epoch yields with no fault (open)

- **Found by:** seed 725006, which passes at dc42c73.
- **Symptom:** Two publishers have four epochs of one path. Two of those end, and one begins, within 4 ms. 2 s later a live epoch is superseded 0.4 s after its start, for no reason that the oracle accepts.
- **Cause:** Not diagnosed.
- **Fix:** None tried. It is not known which fix caused it, so none was undone.
- **Test:** `seeds::scenario_needless_switch_725006_passes` is expected to fail.
