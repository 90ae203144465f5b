# 210: silent clips (open)

- **Found by:** an independent model tester (delivery).
- **Symptom:** An unconfirmed clip dies with its publisher and a cut-off relay that had no claim. No notice follows.
- **Cause:** No surviving relay has heard of the clip or of a claim for it ([origin-histories](origin-histories.md)). Only a gap for `/` after any relay's loss could report it.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 210`, which is expected to fail.
