# 111: A flush starved behind later flushes and unrelated restarts

- **Found by** independent model testing (clients, storms).
- **Symptom.** With 30 flushes a second, none returned until the writes stopped. Restarts of unrelated edges delayed `pub` by 10.6 s.
- **Cause.** Each flush waited for the newest, and the relay restarted its check at each `FLUSH` and each relay's return.
- **Fix.** Each flush has its own id and deadline. The relay runs up to 20 for a session and restarts none. `ABSENCE` is no longer sent.
- **Test.** `confirmations::each_flush_completes_at_its_own_deadline`.

**Scripts that assume an early exit, and still need a replacement.** Both scripts bound the flush below its new 10.0 s.
