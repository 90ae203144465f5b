# 902: A reloaded entry limit

- **Found by:** an independent model tester (operator).
- **Symptom:** A raised `max_relay_entries` did not reach open links, and a lowered one closed them.
- **Cause:** The limit travelled only in `HELLO`.
- **Fix:** The optional message `LIMITS` announces a change, also that of `max_client_prefixes` to clients. A link is closed only beyond the highest limit that it was ever told, because edits can cross the message, and older relays ignore it.
- **Test:** Four tests in `reloads::`, all of which failed without the fix.
