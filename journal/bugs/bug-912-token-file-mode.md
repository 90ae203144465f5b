# 912: A renewal made a token file unreadable

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** `token issue --output` by root turned a 0644 file into 0600. The service that read it logged nothing, and exited at the old expiry.
- **Cause:** Only mode 0640 was kept, and clients ignored read errors.
- **Fix:** A file that had a token keeps its read access. An error at two successive readings is logged, and sets `reload_failed`.
- **Test:** `e2e/cases/run.sh 912`, which failed without the fix, and two tests in `operations::credentials`.
