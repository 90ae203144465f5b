# 316: Exits that the unit did not restart

- **Found by:** an independent model tester (operator).
- **Symptom:** A clock that was behind at boot gave status 2, and SIGHUP during start-up killed the relay, which systemd counts as a clean exit.
- **Cause:** Every load error was a usage error, and the handlers were registered after the files were read.
- **Fix:** A certificate that is not valid yet gives status 1. SIGHUP is blocked until the handlers exist, and then causes a reload. The units also restart after a SIGHUP that precedes `main`. `After=time-sync.target` was rejected: it waits for a correct clock only where a further service is enabled.
- **Test:** `runtime::reload::reload_signal_during_start_up_does_not_kill_the_relay`, which failed without the fix, and `e2e/cases/run.sh 316`. The units' setting is from the systemd manual, and was not run.
