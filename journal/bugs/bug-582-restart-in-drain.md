# 582: a broadcast that restarts during a drain loses its start (open)

- **Found by:** an independent model tester (fixes of the gateway).
- **Symptom:** An encoder retracted a broadcast, its gateway drained, and it announced the next one 1 s later. Viewers lacked frames 0 to 119, or 30 to 119: in 5 of 5 runs on moq-lite 04, also before the fix of bug 577, and in 1 of 12 on moq-lite 06.
- **Cause:** By reading, not confirmed: only the session that saw the retraction knows of it, so the next gateway takes the new broadcast for a move of the old one, which is still listed.
- **Tried:** Nothing yet.
- **Lead:** The same tester saw a waiting viewer lack the first audio groups of a new broadcast on moq-lite 04 and 05, up to 70 at a round trip of 300 ms, on 0.4.0 too. That was not followed.
- **Test:** `e2e/cases/run.sh 582` is expected to fail.
