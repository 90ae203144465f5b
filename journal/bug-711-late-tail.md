# 711: the tail of a superseded epoch follows a later one (open)

- **Found by:** seed 729856, which passes at d939784.
- **Symptom:** One publisher has three epochs of a path. The first ends 24 ms before the subscriber switches to the second, and its end arrives 42 ms after that. It starts again after the third has started.
- **Cause:** Not diagnosed. The scenario passes at 2f34b48 with the fixes of 228 and 708, and fails at 1265b7b, which also has those of 216 and 221.
- **Fix:** None tried.
- **Decision:** The fixes of 216 and 221 stay: the tail was lost before, and is now only late.
- **Test:** `seeds::scenario_late_tail_729856_passes`, which is expected to fail.
