# 402: origin reset without grant (open)

- **Found by:** an independent model tester (guards).
- **Symptom:** A token with no publish grant suppresses other subscribers' `prefix_gap` with `ORIGIN_RESET`. Check the grant, unless the fix of 209 has removed that message.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 402`, which is expected to fail.
