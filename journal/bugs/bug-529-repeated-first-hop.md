# 529: a native track's next epoch had the same first hop

- **Found by:** an independent model tester (clients).
- **Symptom:** A `pub` track ended and began again during a 1 s break of a viewer's link. The viewer got the old last group again, and then nothing.
- **Cause:** The gateway forgot the broadcast in between, and derived the same first hop from the publisher. The client took the announcement for a change of route.
- **Fix:** No announcement has, for 60 s, a first hop under which viewers had a native track's end. That is now for moq-transport only: a moq-lite viewer never gets both messages together (bug 517).
- **Cost:** Other gateways do not know that hop, which is bug 530.
- **Test:** `gateway::migration::next_epoch_of_a_finished_native_track_has_another_first_hop_on_moq_transport`, which fails with the old gateway, and `gateway::announcements::viewer_whose_link_stalls_while_a_native_track_restarts_gets_the_next_epoch`.
