# 213: late join of crashed publisher (open)

- **Found by:** an independent model tester (core).
- **Symptom:** A track that is requested during a 4 s break gets no event if its publisher crashes in that break.
- **Cause:** By reading, `insert_subscription` seeks a late track only if its newest group began after the request.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 213`, which is expected to fail.
