# 568: a second signal during a drain left the encoder's broadcast on air

- **Found by:** an independent model tester (fixes of the gateway). It was a regression from the fix of bug 551.
- **Symptom:** SIGINT came 1 s after SIGTERM, and the encoder had not moved. Viewers froze, and got the retraction after 11.3 s. `sub` reported `lost`.
- **Cause:** The tracks waited 3 s for the encoder's next session, and the process exited after 250 ms without ending them.
- **Fix:** That wait ends when the 250 ms begin.
- **Cost:** None measured.
- **Test:** `e2e/cases/run.sh 568`, which fails without the fix. A busy host can exceed the 250 ms, so the bug stays listed, and its case may fail in CI.
