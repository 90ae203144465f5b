# 902: relay entries reload (open)

- **Found by:** an independent model tester (operator).
- **Symptom:** A reloaded `max_relay_entries` does not reach open links, or closes them.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 902`, which is expected to fail.
