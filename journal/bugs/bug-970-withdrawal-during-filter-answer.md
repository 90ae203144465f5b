# 970: An edge withdraws a cached track while a wider prefix waits for its filter (open)

- **Found by:** the simulator, in 1 of about 4,000 dense seeds (301032, before later changes of the schedule).
- **Symptom:** A subscriber removes `/b`, and adds `/` in its next edit. A stalled track starts from the cache, is withdrawn, and is announced again 60 ms later. After 2 s the subscriber reports `TrackInterrupted`, with no fault.
- **Cause:** `/` is outside the filter, so it enters the demand only after one round trip. The upstream's marker for the removal arrives first, and the track has neither a route nor demand.
- **Next:** Expand such a prefix to the known origins at once, and make only its `SYNCED` wait for the marker.
