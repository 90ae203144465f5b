# 410: The expiry of another CA with the same name

- **Found by:** a reading of the documents' history; the test confirmed it.
- **Symptom:** The expiry metric and `/readyz` used the later of two CAs with one subject, although the other had issued the certificate.
- **Cause:** `find_chain_expiry` matched issuers by name alone.
- **Fix:** An issuer whose key verifies the signature comes first.
- **Test:** `expires_with_its_own_ca_beside_another_of_the_same_name`, which failed without the fix.
