# 577: the finished tracks of a moq-lite 01 to 04 encoder were aborted

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** An encoder finished its tracks, retracted its broadcast and kept its session. Viewers got an error after 10 s. 0.4.0 gave a clean end after 5 s.
- **Cause:** A regression from bugs 506 and 510. On those versions an end names no last group, so the MoQ library waits for one max age, which is now 20 s. The gateway dropped a retracted broadcast's tracks, and a removed track, after 10 s.
- **Fix:** On those versions both have 25 s.
- **Regression:** A session took a name for restarted only for 20 s after its retraction. An independent model tester (fixes of the gateway) announced it again after 20.5 to 24 s, which counted as a move, and spliced both broadcasts. That time now follows from the version's. `source_ids::tests::broadcast_that_follows_a_draining_one_is_no_continuation` checks it.
- **Not built:** A lower max age, which loses frames in an outage. The library uses one value for both, and does not show that an end is pending.
- **Cost:** The end is 15 s later than in 0.4.0. Such an encoder that keeps sending after a retraction stays on air for 25 s.
- **Test:** `gateway::ingest::finishes_the_track_of_a_retracted_broadcast_on_a_version_without_a_last_group`, which fails with the old gateway, and `e2e/cases/run.sh 577`.
