# 223: A hidden stall before a crash is not covered (open)

- **Found by:** an independent model tester (fixes of the core).
- **Symptom:** Within a subscriber's 6 s break, the main source stalls for 3 s, sends for 2 s and crashes. 3.0 s have no frame and no notice.
- **Cause:** Only the publisher lists its stalls, and a detached epoch starts no recovery. Its origin has the arrival times. This is by reading.
- **Fix:** None tried.
- **Test:** `e2e/cases/run.sh 223`, which is expected to fail. It failed in 2 of 2 runs at b82de07.
