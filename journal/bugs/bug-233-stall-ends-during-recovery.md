# 233: A stall that ended during a break's recovery was not covered

- **Found by:** a rerun of an independent model tester's random switches (fixes of the core), once in two runs.
- **Symptom:** The main source thawed 0.4 s after the subscriber's edge had restarted. The backup started from then, so 1.6 s had no frame and no notice.
- **Cause:** A stall that is still in progress is not listed, because the switch to the backup covers it. If a record from after the stall was delivered before that switch, the path counted as delivered up to it.
  The simulator shows this with an earlier stall that delays the switch. That the real run had the same cause is by reading.
- **Fix:** While a stalled epoch has a running successor, its `delivered_until` does not pass the group that was open when it began to wait.
  If it is live again before the backup has started, the stall is listed and replaced although delivery has passed it. Without that, 3 cases still failed.
- **Cost:** In that last case the backup's frames follow up to a second of newer ones.
- **Test:** `hidden_stalls::backup_replaces_a_stall_that_ends_during_the_recovery`: 16 of 32 cases failed without the fix. Two simpler set-ups did not reach the race.
