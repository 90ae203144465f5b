# 560: an encoder that accepts any name took a `pub` track off air

- **Found by:** an independent model tester (gateway fixes).
- **Symptom:** `pub` wrote a track in a camera's broadcast. When the encoder connected, `sub` got 26 of 70 frames.
- **Cause:** A regression of the fix of 543. The gateway requested that name from the encoder, and opened an epoch as soon as it accepted.
- **Fix:** A track that another source without a catalog has enters the mesh only with the encoder's first group or datagram, or when its catalog names it.
- **Tried:** Awaiting that item on a second subscription. The first had not been polled, so dropping the second made the MoQ library subscribe again, and 6 of 78 drains lost the open group.
- **Cost:** None. An encoder that sends data for that name is a source of it, by its rank.
- **Test:** `gateway::encoder_sessions::empty_track_of_an_encoder_does_not_displace_a_native_one`, which fails with the faulty gateway, and `e2e/cases/run.sh 560`.
