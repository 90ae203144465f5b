# 518: finished track never returns (open)

- **Found by:** an independent model tester (source switches and gateway).
- **Symptom:** A MoQ track that is finished and created again is not served to new viewers.
- **Cause:** By reading, `follow_track` never retries after `Finished`. A cache in the encoder's MoQ library is not ruled out, because moq-relay was not compared.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 518`, which is expected to fail.
