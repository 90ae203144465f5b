# 315: ready without link (open)

- **Found by:** independent model testers (operator, storms).
- **Symptom:** `/readyz` passes with no link, so the documented rolling restart can cut the mesh. It fails for a relay whose only peer is itself.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 315`, which is expected to fail.
