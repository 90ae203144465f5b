# 408: A key for encryption verified tokens

- **Found by:** a reading of the documents' history; the test confirmed it.
- **Symptom:** A JWK with `"key_ops":["encrypt"]` was accepted.
- **Cause:** Only `use` and `alg` were read.
- **Fix:** A key whose `key_ops` lacks `verify` is skipped.
- **Test:** `skips_a_key_whose_operations_exclude_verification`, which failed without the fix.
