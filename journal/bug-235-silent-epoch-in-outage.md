# 235: an epoch that began in an outage gets no event (open)

- **Found by:** seed 726223, which passes at d939784.
- **Symptom:** The only relay drains, and returns 8 s later. Meanwhile a publisher ends one epoch and starts the next, which ends 0.5 s after the return. A subscriber with a `max_lag` has had no frame of it and no notice 19 s later.
- **Cause:** Not diagnosed. The scenario passes at 2f34b48 with the fixes of 228 and 708, and fails at 1265b7b, which also has those of 216 and 221.
- **Fix:** None tried.
- **Decision:** The fixes of 216 and 221 stay: they end losses that plain use or one fault caused, and this shows in 1 of 40,000 seeds.
- **Test:** `seeds::scenario_silent_epoch_726223_passes`, which is expected to fail.
