# 111: A flush starved behind later flushes and unrelated restarts

- **Found by** independent model testing (clients, storms).
- **Symptom.** With 30 flushes a second, none returned until the writes stopped. Restarts of unrelated edges delayed `pub` by 10.6 s.
- **Cause.** Each flush waited for the newest, and the relay restarted its check at each `FLUSH` and each relay's return.
- **Fix.** Each flush has its own id and deadline. The relay runs up to 20 for a session and restarts none. `ABSENCE` is no longer sent.
- **Test.** `confirmations::each_flush_completes_at_its_own_deadline`.
- **Seen failing.** 4 of 4 cases fail if each flush waits for the newest write, and also if the relay restarts at each `FLUSH`.

**Scripts.** Both bounded the flush by 3 s. They now allow 2 s more than an undisturbed flush of the same build. In `restarts_block_confirmation.py`, 0.4.0 takes 10.7 s against 0.0 s.
