# 255: no backup for a denial that is lifted within the same break (open)

- **Found by:** an independent model tester (the last fixes of the core).
- **Symptom:** A viewer's link is cut for 6 s. The main source is denied at its origin for 3 s of that, and a backup at another origin is on air. The viewer gets `denied`, and the main source again from the lift. 4 s come from neither source, with no gap.
- **Cause:** By reading: `handle_denial` gives the delivered time only to the other epochs. The main source returns before the backup has started, and nothing takes the time up to its `first_allowed` for a stall.
- **Fix:** None tried.
- **Test:** `e2e/cases/run.sh 255` is expected to fail.
