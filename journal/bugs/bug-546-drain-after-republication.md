# 546: after an RTMP or SRT reconnect, the next drain ended every viewer

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** ffmpeg was restarted once. At any later drain of the encoder's gateway the broadcast was retracted, and `moq export` exited with 1.
- **Cause:** A broadcast that a session announced again got a random source id, and the next session derived its id from the hop.
- **Fix:** Such a restart changes only 24 bits of the derived id. A new session takes the id of the latest listed source that has the other 40.
- **Cost:** One restart in 16 million keeps its id, and is then told from a move by its groups (bug 542). A 0.4.0 gateway does not take the id.
- **Test:** `gateway::encoder_sessions::new_session_continues_a_broadcast_that_the_old_one_has_restarted`, which fails with the old gateway, and `e2e/cases/run.sh 546`.
