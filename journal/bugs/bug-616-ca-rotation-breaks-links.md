# 616: A CA rotation closed every link

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** Removing the old CA closed all links of a relay at once. At a 300 ms round trip the backup went on air, and 29 of 542 frames were skipped.
- **Cause:** A link was checked against the certificate of its handshake, which a renewal did not change.
- **Fix:** At each reload a relay sends its certificate on every link, with a signature of that connection's keying material. The peer verifies it as in a handshake, and uses it from then on. Redialling was rejected: only the dialling end can, and a new session still lists every route again. So was a side connection, which would vouch for another holder of the same id.
- **Cost:** One signature for each link at a reload. A link with an older relay still closes.
- **Test:** `operations::ca_rotation`, whose first test failed without the fix, and `proof_holds_only_for_its_connection_direction_id_and_a_trusted_ca`.
