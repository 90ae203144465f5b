# 915: `reload_failed` stays 1 after a refused renewal

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A gateway's token was renewed before its relay had the new key. After the key was added and both were reloaded, `reload_failed` stayed 1, and the expiry metric was that of the old token.
- **Cause:** A client offers a refused token again only when its session closes, and a gateway's reload did not touch its token.
- **Fix:** SIGHUP offers the newest token again if the relays have refused it. A periodic retry was rejected without building it: a 0.4.0 relay closes the session at each refusal, and the alert would flap.
- **Cost:** None without a refused token.
- **Test:** `gateway::access::offers_a_refused_token_again_at_a_reload` failed without the fix. `e2e/cases/run.py 915` has the finder's script.
