# 554: an encoder with short groups that returned within 2 s ended its subscriptions

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A WebSocket encoder with 10 ms audio groups was reset, and returned after 1.5 s. The broadcast was retracted. With 20 ms groups that happened once after 1.8 s.
- **Cause:** The new session was asked for the last 2 s, but for at most 128 frames, which was meant for versions without timestamps. The hole before them looked like a restarted encoder (bug 542).
- **Fix:** The session is asked for the last 3 s, the time for which the old tracks stay open. A limit in frames applies only if the timestamps are too close to be the encoder's, and then not before 64 KiB. An outage of 1.5 s at 400 groups a second, and one of 1.9 s at 200, lost nothing.
- **Second fix:** moq-lite 04 has no fetch, and 05 answered about 20 a second over WebSocket, so both still left a hole. Their next session now subscribes from group 0, which the max age of 5 s bounds.
- **Third fix:** A moq-transport encoder on WebSocket still had its broadcast retracted, because fetches failed with a cancellation. By reading, its library takes the end of a QMux data stream for an error, and resets the `FETCH` after the whole answer. The gateway's library then discarded that answer. The gateway now delays such a reset by 1 s (`delayed_resets.rs`). With the parallel fetches of bug 551, drafts 17, 19 and 22 lost nothing, where parallel fetches alone did not help. Those tracks also no longer lose their first 35 to 41 groups.
- **Not built:** Delaying the reset above QMux, which picks between a stream's data and its reset at random.
- **Cost:** An encoder that moves sends up to 1 s more media again. On a track without timestamps the amount is still an estimate: 150 frames or 64 KiB, whichever is more.
- **Test:** `gateway::continuity::new_session_supplies_an_outage_of_two_seconds_in_short_groups` and `new_moq_transport_session_on_websocket_supplies_an_outage`, which fail without their fixes, `new_session_supplies_an_outage_on_a_version_without_fetches`, and `e2e/cases/run.sh 554`.
