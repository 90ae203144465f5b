# 920: `trace` said `flowing` behind a full, fast uplink

- **Found by:** the author of the fix of [906](bug-906-trace-diagnoses.md), by calculation, and then shown on real processes.
- **Symptom:** `pub` wrote 1.5 times the rate of its uplink, and its viewer was 4 to 6 s behind. At 60 and 100 Mbit/s the state was `flowing` in 7 of 7 samples each. At 20 Mbit/s it was `lagging` in 7 of 7.
- **Cause:** A writer waits in `wait_for_capacity` above 256 KiB, before its frame has a time. Above 42 Mbit/s that queue is shorter than the 50 ms unit of a chunk's `queue_delay`, so the origin receives what a publisher without a backlog sends.
- **Fix:** A publisher whose queue is short but never empty sends `BACKLOG` at each heartbeat. Older relays ignore it. A longer queue is left to the origin's measure for each track, so that a starved track does not mark those of a higher priority.
- **Considered, not built:** Rounding a standing backlog up to one unit. The origin compares the delay with the interval of the records, which was 50 ms too in the first run, and the delay also steers load.
- **Test:** `diagnostics::origin_shows_the_backlog_of_a_writer_that_waits_for_a_fast_uplink` and `e2e/cases/run.sh 920`. Both failed before, and the second now has `lagging` in 7 of 7 samples.
