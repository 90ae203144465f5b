# 807: sparse track gap before request (open)

- **Found by:** independent model testers (delivery, history).
- **Symptom:** A track that is requested during a stall or break starts at group 0, with a gap over its whole past. A sparse track also loses its open group.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 807`, which is expected to fail.
