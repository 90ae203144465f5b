# 228: a new epoch overtook its predecessor's backlog

- **Found by:** seeds 712652, 722344, 700958 and 710904.
- **Symptom:** Behind a slow link or relay, a running epoch ended as `superseded` 500 ms after a greater one was announced. Up to 2 s of it from before the other began were missing, with no notice.
- **Cause:** Announcements overtake records, and no `queue_delay` includes a record's wait at its publisher. The subscriber took the epoch for complete.
- **Fix:** It probes the old epoch's publisher during those 500 ms, also if it is stalled and the successor has the same source, and delivers the records up to the answer's `end_seq`, or a gap. Without an answer in 5 s the epoch ends as `lost`. A relay passes on a fetch of a held route beyond the records that it knows, and a stream that resumes starts after that fetch (`fetch-of-held-route-706017`). Probing epochs that were already held fetched records that the successor replaces, and is done only for a route that returns from a break (`held-after-break-710904`). Ending the wait at a `max_lag` of 500 ms gave a false `lost` after one dropped probe (`dropped-probe-702001`), so it lasts at least 1.5 s.
- **Cost:** One `SEEK` for each track that a new epoch takes over. The switch waits for a round trip to the publisher if that exceeds 500 ms, and for its backlog.
- **Test:** The saved scenarios `overtaken-backlog-712652`, `overtaken-backlog-722344` and `overtaken-stall-722344`, which failed before.
