# 703: backup airs during move (open)

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** A healthy main source's move or split puts the backup on air.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 703`, which is expected to fail.
