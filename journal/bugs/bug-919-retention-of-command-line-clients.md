# 919: the manual asks for a setting that `pub` lacks

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** The manual said to use the same `retention` on every relay and client, but `pub`, `sub` and the gateway have no such setting.
- **Cause:** Only the library has one, in `ClientOptions::timers`.
- **Fix:** Only the manual was wrong. It says that those programs have the default, which a mesh with them must keep. No program changed, so there is no test.
