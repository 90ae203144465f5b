# 316: unit never restarts (open)

- **Found by:** an independent model tester (operator).
- **Symptom:** A slow clock at boot, or SIGHUP during start-up, causes an exit that the shipped unit does not restart.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 316`, which is expected to fail.
