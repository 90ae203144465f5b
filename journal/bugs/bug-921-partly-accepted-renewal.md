# 921: a renewal that only a fallback accepts refuses new encoders (open)

- **Found by:** an independent model tester (gateway fixes).
- **Symptom:** A gateway without a token key has two relays, and its token is renewed with a key that only the second has. Each new encoder gets `publish_failed: unauthenticated`, while `/readyz` is 200 and `reload_failed` 0. Running encoders and viewers continue.
- **Cause:** `get_fallback_token` is `None` once any relay has accepted the newest token. A new encoder's publisher then has only that, and its first relay's refusal is final.
- **Considered, not built:** Using the previous token while any relay refuses. That refuses new encoders instead when the previous token has expired, or the first relay has dropped its key. A fix must give a new publisher both tokens.
- **Test:** `e2e/cases/run.py 921` is expected to fail.
