# 502: a restarted `pub` track stayed dead at a gateway

- **Found by:** an independent model tester (gateway).
- **Symptom:** After a viewed track ended and began again, each new viewer got the old epoch's last group and a clean end.
- **Cause:** The MoQ library answers requests from a finished track until it has been unread for 30 s. Only a request made the gateway notice a new epoch.
- **Fix:** For as long as the library holds the finished track, it counts as a waiting request. A new epoch then replaces the announcement, as it does for a running track.
- **Cost:** Viewers of the broadcast's other tracks see that retraction. MoQ has no other way to restart a finished track.
- **Test:** `gateway::media::serves_the_next_epoch_of_a_native_track_that_has_finished`, which times out with the old gateway.
