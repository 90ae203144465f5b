# 911: A reloaded `max_client_prefixes` did not reach a gateway

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** Raising it had no effect on a connected gateway, and lowering it let one viewer end the gateway.
- **Cause:** Clients knew the limit only from `HELLO`.
- **Fix:** `LIMITS` (bug 902) announces it, and the gateway survives a lower one (bug 305).
- **Test:** `reloads::subscriber_learns_a_changed_prefix_limit`, which failed without the fix.
