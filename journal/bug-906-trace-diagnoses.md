# 906: Wrong `trace` diagnoses (partly open)

- **Found by:** an independent model tester (operator).
- **Symptom:** `trace` said `flowing` behind a full encoder uplink, `flowing` or `not_announced` for a denied track, and `ended` for a live path with over 64 epochs.
- **Cause:** No state described a denial, and only the first 64 epochs were read.
- **Fix:** The state `denied` names the origin or the asked relay, and every epoch is read.
- **Test:** `operations::diagnosis::trace_names_the_relay_that_denies_a_track` and `trace_finds_the_live_epoch_among_many_ended_ones`; both failed without the fix. `trace_diagnoses.py` without an argument is expected to fail.
- **Remains:** Behind a full uplink, most of the wait is in `wait_for_capacity`, before the frame has a time, and a publisher reports no delay.
