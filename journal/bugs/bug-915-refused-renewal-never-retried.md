# 915: `reload_failed` stays 1 after a refused renewal

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A gateway's token was renewed before its relay had the new key. After the key was added and both were reloaded, `reload_failed` stayed 1, and the expiry metric was that of the old token.
- **Cause:** A client offers a refused token again only when its session closes, and a gateway's reload did not touch its token.
- **Fix:** SIGHUP tries the refused token on a separate session with each relay, and repeats the renewal if all accept it. A periodic retry was rejected without building it: a 0.4.0 relay closes the session at each refusal, and the alert would flap.
- **What failed:** Repeating the renewal without that trial. If only the second relay had the key, SIGHUP started [921](bug-921-partly-accepted-renewal.md) and cleared the alert, as an independent model tester (gateway fixes) found. `partial_key_refuses_encoders.py reload` shows it.
- **Cost:** While a relay is unreachable, a reload does not clear the alert.
- **Test:** `gateway::access::offers_a_refused_token_again_at_a_reload` failed without the fix. `e2e/cases/run.py 915` has the finder's script.
