# 101: Clips were confirmed that the neighbour was never sent

- **Found by** independent model testing (delivery, history).
- **Symptom.** The origin's crash after `pub` exited with 0 lost 42 to 84 of 200 frames.
- **Cause.** A clip's `ANNOUNCE` overtakes its records. The neighbour started at record 0 only if that was cached, and otherwise at the end record, which counted as sent.
- **Fix.** The neighbour also starts a young track at 0 while the publisher's live stream is at 0. A flush lasts until its records have expired, so the publisher's cache serves every recovery ([design and costs](../flush-duration.md)).
- **Test.** `confirmations::neighbour_gets_whole_clips_whose_announcements_overtake_their_records`.
- **Seen failing.** Without the start at 0, the neighbour has 0 of 20 frames.
