# 409: A short RSA key was accepted

- **Found by:** a reading of the documents' history; the test confirmed it.
- **Symptom:** A modulus of 2,041 to 2,047 bits passed as 2,048.
- **Cause:** Its length was counted in bytes.
- **Fix:** Leading zero bits are subtracted.
- **Test:** `counts_the_exact_bits_of_an_rsa_key`, which failed without the fix.
