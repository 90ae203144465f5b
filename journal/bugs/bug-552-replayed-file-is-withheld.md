# 552: a restarted track with the same frames was withheld

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** ffmpeg was killed, and played the same file over SRT again at once. A viewer that started 3 s later got no frame, and then a second retraction.
- **Cause:** `moq import srt` replaces its tracks without a retraction, so they got new epochs of the same source. The viewers' gateway skips the groups that a returning encoder sends again, by their number and first frame, and took the whole replay for those.
- **Fix:** A session's next epoch of a track starts at its newest group, so only the last served group can be a repetition. Any earlier one shows a restart.
- **Cost:** None measured. A replay through another session of the same `--hop` still counts as the same encoder, whose groups viewers get only once.
- **Test:** `egress::track::tests::serves_a_track_that_its_session_has_restarted_with_the_same_frames`, and `e2e/cases/run.sh 552`, which both fail without the fix.
