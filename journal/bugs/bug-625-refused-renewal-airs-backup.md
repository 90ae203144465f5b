# 625: A refused renewal aired the backup

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A main `pub` whose renewed token had an unknown key was off air for 0.4 to 1.1 s, although its first token was valid.
- **Cause:** A relay answered a refused `TOKEN` by closing the session, and the client sends it on all sessions at once.
- **Fix:** The relay answers `TOKEN_REFUSED`, and the session keeps its token. The client logs that, and the relay counts it in `renewals_refused_total`.
- **Cost:** A new message and a parameter of `HELLO`. A session with an end before 0.5.0 still closes.
- **Test:** `token_renewals::refused_renewal_closes_no_session`, and `e2e/cases/run.sh 625`.
