# 628: a publisher stays on a full path (open)

- **Found by:** an independent model tester.
- **Symptom:** The path from a publisher's first relay carries 40% of its rate. Its link to the fallback dips to 80% for 15 s and recovers. It stays on the first relay, and about 40% is lost, also in 0.4.0.
- **Cause:** Not diagnosed. The probe of the recovered link does not bring it back.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 628`, which is expected to fail.
