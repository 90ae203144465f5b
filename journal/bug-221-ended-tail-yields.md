# 221: An ended tail yields in some runs (open)

- **Found by:** a rerun of bug 202's script.
- **Symptom:** `ended_tail_yields.py` lost 13 to 17 of 211 frames as `superseded`, with no gap and status 0, in 1 of 8 runs at 6cb97ad and 1 of 8 at 957d702.
- **Cause:** Not diagnosed.
- **Fix:** None tried.
- **Test:** `e2e/cases/run.sh 221`, which is expected to fail in some runs.
