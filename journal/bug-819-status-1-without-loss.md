# 819: status 1 without loss (open)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** `pub` exits with 1 after complete delivery if one of only two relays crashes, or if its token expires or its origin restarts during the final wait.
- **Cause:** By reading, a regression of [the longer flush](flush-duration.md): success needs a linked relay's confirmation at the deadline. That fix stays, because a silent loss is worse.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 819`, which is expected to fail.
