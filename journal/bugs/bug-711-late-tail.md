# 711: the tail of a superseded epoch followed a later one

- **Found by:** seed 729856, which passes at d939784.
- **Symptom:** One publisher has three epochs of a path. The first ends 24 ms before the subscriber switches to the second, and its end arrives 42 ms after that. It started again after the third had started.
- **Cause:** The fix of [221](bug-221-ended-tail-yields.md) inserted a tail only while the delivered epoch had no successor. The end of the first epoch came with the announcement of the third, so the tail waited for that switch.
- **Fix:** A known tail is delivered between two epochs, before the next one starts.
- **Cost:** That switch waits for the tail, as it does for any ended epoch.
- **Test:** The saved scenario `late-tail-729856`, which failed before.
