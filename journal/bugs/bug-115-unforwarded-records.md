# 115: Status 0 after an origin's crash had lost frames of a running track

- **Found by** an independent model tester (core).
- **Symptom.** An origin's link was silent for 5 s, the origin crashed, and it restarted 7 s later. 60 frames were lost, and `pub` exited with 0.
- **Cause.** Without a pending flush, only the last record before a silence counted as expiring between two origins. Counting all would have failed every outage of over 1 s.
- **Fix.** An outage of under one retention now extends the retention ([819](bug-819-status-1-without-loss.md)), so those frames arrive. Any record within `max_lag` that still expires between two origins fails the flush.
- **Cost.** A publisher whose cache holds less than one retention exits with 1 after an origin's outage of over 1 s.
- **Test.** `flush_results::records_that_a_crashed_origin_had_not_forwarded_outlast_its_restart`. Without the extension, 4 of 8 cases fail.
