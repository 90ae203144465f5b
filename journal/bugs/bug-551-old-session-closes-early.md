# 551: a drain lost the rest of the open group if the old session closed soon after the move

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** Two gateways drained 0.1 to 0.6 s apart, or one with `--drain-timeout 500ms`. The new session had the whole group, but viewers got an abort, and no video until the next keyframe (48 frames of a 2 s group).
- **Cause:** The old gateway aborted the open group as soon as the session closed. It waited for the encoder's next session only after a transport error (bug 537). The mesh selects the new epoch about 500 ms later, and an aborted MoQ group cannot be continued.
- **Fix:** A session that has had `GOAWAY` waits in the same way, unless it was refused for another reason. So does the end of a track that a close without an error implies, which would have finished the viewers' track.
- **Second fix:** A moq-transport encoder still lost the group in 6 of 10 drains of 300 ms, because its streams were cancelled just before the close. During a drain, a cancellation now waits for the close too, for up to 100 ms. 5 of 5 then had no hole.
- **Third fix:** With a drain of 500 ms, a moq-transport or moq-lite 04 encoder still lost the group in some runs, because the new session took 3 s to find its start, as long as the old tracks wait. The MoQ library sends a fetch only at its first poll, so the gateway's batches were one round trip for each group. It also took the arrival times of untimed frames for timestamps, and fetched far more than it needed. Fetches of moq-transport now run in parallel, and the version says whether frames are timed. With round trips of 50, 100 and 150 ms, 15 of 15 runs held; before, 4 of 6 on moq-lite 04 lost 41 to 101 frames. See also bug 573.
- **Limit:** By reading, a link that needs over 3 s for the overlap still loses that group after so short a drain.
- **Cost:** If the encoder does not come back from a drain, its broadcast is retracted 3 s later, and its backup starts when the source stalls (450 ms), not at once.
- **Test:** `gateway::continuity::new_session_continues_the_open_group_after_a_drain_has_closed_the_old_one`, which fails without the first fix, `track_start::tests::fetches_the_overlap_of_a_distant_ietf_encoder_in_few_round_trips`, which fails without the third, and `e2e/cases/run.sh 551`.
