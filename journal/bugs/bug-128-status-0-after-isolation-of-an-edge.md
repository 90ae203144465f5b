# 128: status 0 after a clip expired while an edge was isolated

- **Found by:** an independent model tester (fixes of the core).
- **Symptom:** Both links of an edge were cut for 18 s, and the one to its second hub healed first. Its viewer got `track_skipped` for a clip, and `pub` exited with 0.
- **Cause:** The viewer had kept its session, so its report had no `break_age` for the origin to match with `LONG_OUTAGE` ([126](bug-126-status-0-after-return-on-another-path.md)).
- **Fix:** For one retention after an isolation of over one retention, the edge gives such a report the age of that isolation.
- **Tests:** `flush_reports::clip_that_expires_in_the_isolation_of_an_edge_fails_the_flush_after_a_return_through_another_hub`, and `e2e/cases/run.sh 128`.
