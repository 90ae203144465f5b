# 908: A full disk left an empty credential

- Found by: an independent model tester (operator's tools).
- Symptom: The retry failed with "already exists".
- Cause: Only the files before the failed one were removed.
- Fix: `Pem::write_file` removes the file that it created if the write fails.
- Test: `e2e/cases/operations/full_disk_credentials.py`.
