# 406: TLS files that blocked each other

- **Found by:** an independent model tester (operator).
- **Symptom:** An expired certificate blocked the removal of a CA, and a bad CA file blocked a renewal.
- **Cause:** The previous certificate was verified again at the current time, and a new one only with the new CA file.
- **Fix:** The previous certificate is verified at the time of its load. If the CA file fails, the new certificate is tried with the previous CAs.
- **Test:** `runtime::reload::damaged_ca_file_does_not_block_a_renewed_certificate`, which failed without the fix, and `e2e/cases/run.sh 406`.
