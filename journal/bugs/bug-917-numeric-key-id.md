# 917: a numeric `kid` is refused

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A token or a JWK whose `kid` was a number was refused, although the manual says that `kid` is ignored.
- **Cause:** The JWT library's types for a header and a key require a string there.
- **Fix:** Only `alg` is read from a header, and `kid` is removed from a JWK before it is parsed.
- **Cost:** None. The tester also noted that an unknown `crit` header is accepted. That is unchanged: the issuer has signed it, and 0.4.0 accepts such tokens.
- **Test:** `ignores_a_key_id_of_any_type` in `trackmesh-auth` failed without the fix.
