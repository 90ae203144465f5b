# 259: a restart of a sparse track is followed by a needless switch (open)

- **Found by:** seed 3000909, with no fault. It passes at a244c1b, where its epochs overlap and do not end.
- **Symptom:** A source restarts a track that has a frame every 1.7 s. 2 s later, another source's epoch, which has just ended, interrupts the new one. No frame is lost.
- **Cause:** Not diagnosed. It resembles [713](bug-713-needless-switch.md), but here the end arrives as the successor's `predecessor`, after a short silence.
- **Test:** `seeds::scenario_needless_switch_3000909_passes` is expected to fail.
