# 572: a reset soon after a move lost the rest of the open group

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** An encoder moved at a drain, was reset 4.2 to 5 s later, and returned after 0.6 s. Viewers lacked 50 video frames, and in some runs 41 audio groups.
- **Cause:** The first session's tracks end 3 s after its close. While the second session was stalled, that write made the mesh select the first. Its end then ended the viewers' writer, with the open group of the second.
- **Fix:** A writer that has returned to an earlier session of its encoder outlasts that session's end, for as long as the track is listed.
- **Cost:** If no later session continues it, viewers get the abort when the track leaves the listing.
- **Test:** `egress::track::tests::keeps_the_writer_when_an_earlier_session_ends_between_two_later_ones`, which fails without the fix, and `e2e/cases/run.sh 572`, which held with delays of 4.2, 4.5 and 4.8 s.
