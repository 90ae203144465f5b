# 519: a restarted track cancelled the viewers of its siblings

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** When one track of a broadcast began a new epoch, a viewer of another had 106 to 109 of 300 frames, an aborted group and `Cancel`.
- **Cause:** The MoQ libraries forget a track only with its announcement, so the fix of 502 replaced the announcement. That path was made for a source switch, and aborted every track.
- **Fix:** If another viewed track continues, the gateway withdraws the route and announces the same broadcast object again, after the old epoch has been sent. Only the restarted track is closed and unbound. A catalog's restart still replaces everything.
- **Cost:** Viewers still see the retraction. By reading, a subscription that has outlived one cannot move to another session, so a later drain ends it.
- **Not built:** A new broadcast behind an unchanged announcement. The viewer's own library would continue the old epoch with the new one, or answer from the finished track.
- **Test:** `gateway::media::restarted_track_does_not_interrupt_its_siblings`, which fails with the old gateway. The script now gets 300 of 300 frames.
