# 313: self dial dns (open)

- **Found by:** independent model testers (operator, field).
- **Symptom:** A peer name that once resolved to the relay itself is never dialled again.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 313`, which is expected to fail.
