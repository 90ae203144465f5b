# 811: stall notices (open)

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** Stalls of 3 to 6 s have no notice: on a slow subscriber link, in a large frame, or over many hops.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 811`, which is expected to fail.
