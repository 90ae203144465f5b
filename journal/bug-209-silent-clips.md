# 209: silent clips (open)

- **Found by:** an independent model tester (delivery).
- **Symptom:** A firewall's reject rule looks like a crash, so an unconfirmed clip is lost with no `prefix_gap`.
- **Cause:** By reading, `ORIGIN_RESET` takes a refused connection as proof of a crash ([origin-histories](origin-histories.md)).
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 209`, which is expected to fail.
