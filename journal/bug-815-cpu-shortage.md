# 815: cpu shortage (open)

- **Found by:** the project's own checks and reading.
- **Symptom:** On hosts that are short of CPU, notices, markers and stops are late or missing, tracks end as `lost` falsely, and gaps are inexact.
- **Cause:** Mostly undiagnosed. [promise-defects](promise-defects.md) has the traces and figures.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 815`, which is expected to fail.
