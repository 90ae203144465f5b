# 566: groups that are fetched from a moq-transport encoder have wrong timestamps (partly fixed)

- **Found by:** a model fixer, while tracing bug 554.
- **Symptom:** With a 100 ms round trip, a viewer's first audio groups had timestamps of about 221,719,000 s, and the later ones those of the encoder, from 0. 4 of 4 runs showed it, as did 0.4.0. No later group was lost.
- **Cause:** The gateway fetches the groups that precede its subscription, at a track's start and after a move. The encoder's MoQ library (moq-net 0.3.18) answers a standalone `FETCH` without timestamps, and the gateway's library stamps such frames with its clock.
- **Partial fix:** No frame of an earlier group is stamped later than the first frame of the subscription, so the timestamps do not fall, and no viewer takes the preceding groups for stale. The error in that run is 633 ms. `gateway::continuity::new_moq_transport_session_on_websocket_supplies_an_outage` checks the order.
- **What remains:** That error. The true timestamps are not on the wire: `run_fetch_stream` in the library's `ietf/publisher.rs` passes no timescale for a standalone `FETCH`, and refuses a joining one that spans several groups. Before draft 20 it also ignores a subscription's start. From draft 20 a start would work, but the gateway knows no group number before it subscribes, and the library refuses to update a filter, so every connection would bring the encoder's whole cache of 30 s. Omitting those groups would lose them.
- **Test:** `e2e/cases/run.sh 566`, which now requires exact timestamps, is expected to fail.
