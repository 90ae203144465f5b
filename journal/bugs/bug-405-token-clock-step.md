# 405: A clock correction and token expiry

- **Found by:** an independent model tester (operator).
- **Symptom:** Sessions of expired tokens continued, and those of valid ones closed.
- **Cause:** Relays and gateways turned `exp` into a monotonic timer once.
- **Fix:** The timer fires at least once a second, and compares `exp` with the wall clock.
- **Cost:** One timer a second for each session with a token.
- **Test:** `e2e/cases/run.sh 405`, for the relay and the gateway. The gateway's two cases fail on 0.4.0.
