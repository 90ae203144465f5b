# 906: trace diagnoses (open)

- **Found by:** an independent model tester (operator).
- **Symptom:** `trace` misdiagnoses a full encoder uplink, a denied track, and a path with over 64 epochs.
- **Cause:** By reading, a publisher reports no delay, there is no state for a denial, and the admin client reads only `MAX_EPOCHS` epochs.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 906`, which is expected to fail.
