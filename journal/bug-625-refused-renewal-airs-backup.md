# 625: A refused renewal airs the backup (open)

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A main `pub` whose renewed token has an unknown key is off air for 0.4 to 1.1 s, although its first token is valid.
- **Cause:** A relay answers a refused `TOKEN` by closing the session, and the client sends it on all sessions at once (by reading).
- **Fix:** None tried. It needs an answer that refuses a token and keeps the session.
- **Test:** `e2e/cases/run.sh 625`, which is expected to fail.
