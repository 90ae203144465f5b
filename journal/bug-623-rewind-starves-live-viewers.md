# 623: rewind starves live viewers (open)

- **Found by:** an independent model tester (core).
- **Symptom:** One viewer's `--rewind 30s` makes another viewer of that edge lose 14 s, on a link with 1.5 times the stream's rate.
- **Cause:** By reading, `write_cursor` sends a saturated track's repairs first once its live stream lags by 750 ms.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 623`, which is expected to fail.
