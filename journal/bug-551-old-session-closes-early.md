# 551: a drain lost the rest of the open group if the old session closed soon after the move (partly fixed)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** Two gateways drained 0.1 to 0.6 s apart, or one with `--drain-timeout 500ms`. The new session had the whole group, but viewers got an abort, and no video until the next keyframe (48 frames of a 2 s group).
- **Cause:** The old gateway aborted the open group as soon as the session closed. It waited for the encoder's next session only after a transport error (bug 537). The mesh selects the new epoch about 500 ms later, and an aborted MoQ group cannot be continued.
- **Fix:** A session that has had `GOAWAY` waits in the same way, unless it was refused for another reason. So does the end of a track that a close without an error implies, which would have finished the viewers' track.
- **Second fix:** A moq-transport encoder still lost the group in 6 of 10 drains of 300 ms, because its streams were cancelled just before the close. During a drain, a cancellation now waits for the close too, for up to 100 ms. 5 of 5 then had no hole.
- **What remains:** With a drain of 500 ms and a round trip of 50 ms, an independent model tester still lost the group in 2 of 3 runs on moq-transport, and in some on moq-lite 04. Two runs of the fixer held. The likely cause, not checked, is that the new session's fetches can take 3 s, as long as the old tracks wait. A longer wait was not tried.
- **Cost:** If the encoder does not come back from a drain, its broadcast is retracted 3 s later, and its backup starts when the source stalls (450 ms), not at once.
- **Test:** `gateway::continuity::new_session_continues_the_open_group_after_a_drain_has_closed_the_old_one`, which fails without the fix, and `gateway/old_session_closes_early.py`. `e2e/cases/run.sh 551` is expected to fail in some runs.
