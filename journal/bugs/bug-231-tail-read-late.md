# 231: a tail that was read late ended without a notice

- **Found by:** seeds 737590 and 704724.
- **Symptom:** An application stopped reading for 19 s, in which a publisher crashed and restarted. The old epoch ended as `superseded` after two frames, and its last 1.3 s were missing. The second seed lost a tail likewise after a pause of its relay.
- **Cause:** A subscriber dates records by their arrival. It read those two after the pause, so the path seemed delivered up to then, far beyond the start of the successor. In the second seed, a route that had just returned as stalled counted as proof that the track had been idle until 5 s earlier.
- **Fix:** If the tombstone of an epoch without a route is older than that time, its tail is unknown, and it ends as `lost`. A stalled route proves nothing about the time before its stall.
- **Test:** The saved scenarios `tail-read-late-737590` and `stalled-return-704724`, which failed before.
