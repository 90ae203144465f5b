# 528: a broadcast that restarted within a break continued the old one

- **Found by:** an independent model tester (clients).
- **Symptom:** An encoder retracted and announced its broadcast during a 0.6 s break. All later viewers got the old catalog, and no frame until the new group numbers passed the old ones.
- **Cause:** Both messages arrived together, so the gateway's MoQ library took them for a change of route, and resumed each track.
- **Fix:** If a name resolves to the broadcast that was retracted, the gateway aborts that copy. A momentary local route then makes the library start a new broadcast.
- **Cost:** Groups of the old broadcast that are still in flight then are lost, with an abort. The library has already cut them off.
- **Test:** `gateway::ingest::copies_a_broadcast_again_whose_retraction_and_announcement_arrive_together`, which fails with the old gateway. The scripts hold on QUIC, WebSocket and RTMP.
