# 906: Wrong `trace` diagnoses

- **Found by:** an independent model tester (operator).
- **Symptom:** `trace` said `flowing` behind a full encoder uplink, `flowing` or `not_announced` for a denied track, and `ended` for a live path with over 64 epochs.
- **Cause:** No state described a denial, and only the first 64 epochs were read. Behind a full uplink, most of the wait is in `wait_for_capacity`, before the frame has a time, so the measured delay stayed below `--max-delay`.
- **Fix:** The state `denied` names the origin or the asked relay, and every epoch is read. The origin measures for how long each record of a track was written before the previous one had arrived. Beyond `--max-delay`, the state is `lagging`. A new message from the publisher was rejected without building it, because older publishers would not send it.
- **Cost:** Two bytes for each track. `lag_ms` is only the measured part of the delay. A wait below 50 ms is invisible, so an uplink that is full at over about 40 Mbit/s did not show ([920](bug-920-trace-behind-fast-uplink.md)).
- **Test:** `operations::diagnosis::trace_names_the_relay_that_denies_a_track` and `trace_finds_the_live_epoch_among_many_ended_ones`; both failed without the fix. `diagnostics::origin_shows_a_standing_backlog_of_its_publisher_but_not_that_of_keyframes` fails if the origin measures no backlog. `reports_the_standing_backlog_of_a_publisher` reads the new field. `trace_diagnoses.py` failed before. It now has `lagging` in 7 of 7 samples, and its control `flowing` in 7 of 7.
