# 420: a gateway replaces its certificate with an invalid one

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A gateway loaded an expired or not yet valid certificate, and every new client failed its handshake. `reload_failed` stayed 0, and with the second `/readyz` stayed 200.
- **Cause:** A reload checked only that key and chain match, and readiness only the expiry.
- **Fix:** Only a valid certificate replaces a valid one. The files are polled, so one that is not valid yet is loaded when it becomes so. `/readyz` also fails before the validity period.
  An invalid certificate still starts a gateway and still replaces an invalid one, so that a chain with a superfluous expired certificate can be renewed, as in 0.4.0.
- **Cost:** Each poll parses the chain's dates.
- **Tests:** `gateway::operations::keeps_a_valid_certificate_if_the_next_is_expired_or_not_valid_yet` and `is_not_ready_with_a_certificate_that_is_not_valid_yet` failed without the fix. `e2e/cases/run.py 420` has the finder's script.
