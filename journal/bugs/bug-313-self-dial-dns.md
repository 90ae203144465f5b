# 313: A peer name that once led to the relay itself

- **Found by:** independent model testers (operator, field).
- **Symptom:** The name was never dialled again, also after it had moved to another relay and after a reload.
- **Cause:** A self-dial ended the dialler's task.
- **Fix:** The task dials again after 1 s. Only an entry that equals the bound `listen` address is final.
- **Cost:** One TLS handshake a second for each name that leads to the relay itself, which `session_closes_total{reason="self_dial"}` counts.
- **Test:** `e2e/cases/run.sh 313`.
