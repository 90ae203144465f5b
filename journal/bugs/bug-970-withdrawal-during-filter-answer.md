# 970: An edge withdraws a cached track while a wider prefix waits for its filter

- **Found by:** the simulator, in 1 of about 4,000 dense seeds.
- **Symptom:** A subscriber removes `/b`, and adds `/` in its next edit. A stalled track starts from the cache, is withdrawn, and is announced again 60 ms later. After 2 s the subscriber reports `TrackInterrupted`, with no fault.
- **Cause:** `/` is outside the filter, so it enters the demand only after one round trip. The upstream's marker for the removal arrives first, and the track has neither a route nor demand.
- **Fix:** A prefix that waits for the filter keeps its cached tracks pending. Expanding it to the known origins at once was rejected on paper: each origin that the first hub's answer adds would be requested there, and move after the second answer.
- **Test:** `edge_filters::cached_track_stays_announced_while_a_wider_prefix_waits_for_the_filter`.
