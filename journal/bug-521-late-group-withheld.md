# 521: late group withheld (open)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A gateway withholds a sparse track's late group until its next group.
- **Cause:** By reading, `is_late` in `GroupQueue::pop_group`.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 521`, which is expected to fail.
