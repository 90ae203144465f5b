# 901: A reloaded heartbeat interval

- **Found by:** independent model testers (operator, routing).
- **Symptom:** Healthy sessions flapped indefinitely.
- **Cause:** Peers learn the interval from `HELLO`, and the relay used a longer one at once.
- **Fix:** A relay sends heartbeats at the shortest interval that it has announced to an open session. This needs no message, so it also holds for older peers.
- **Cost:** A longer interval saves nothing until the older sessions have closed.
- **Test:** `reloads::longer_heartbeat_interval_keeps_open_sessions_usable`, which failed without the fix.
