# 550: after an encoder's track had restarted, a drain ended later viewers' subscriptions

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** The encoder aborted its audio and created it again. A viewer that joined 12 s later lost every track when its gateway drained.
- **Cause:** That of [bug 530](bug-530-drain-after-restart.md): the second announcement had another first hop than the next gateway's.
- **Fix:** That of bug 530, for moq-lite viewers. What remains of it also applies to an encoder's tracks.
- **Cost:** None.
- **Test:** That of bug 530, and `e2e/cases/run.sh 550`.
