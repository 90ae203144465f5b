# 261: a subscriber panicked if its fallback crashed before its first relay had answered

- **Found by:** seed 5303173.
- **Symptom:** The first relay accepts the connection and is silent. The subscriber replaces its prefixes, is served by its fallback, and panics when that crashes.
- **Cause:** A session's `RECALL` waits for the listing of the prefixes that it had. The edit removed them all, so the silent session counted as listed and recalled. As the primary one, it was then asked for the partition in its relay's `HELLO`.
- **Fix:** The wait also needs that `HELLO`.
- **Test:** `dialling::subscriber_survives_a_crash_of_its_fallback_while_its_first_relay_has_not_answered`, which panicked before.
