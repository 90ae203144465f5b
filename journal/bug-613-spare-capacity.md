# 613: spare capacity (open)

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** A client loses 18 to 36% beside spare capacity if it needs three relays, its tracks have one share, or it has over 4,096 prefixes.
- **Cause:** By reading, the limits of `plan_split` and `accepts_shares` in `client/split.rs`.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 613`, which is expected to fail.
