# 510: a retracted broadcast stayed on air

- **Found by:** an independent model tester (gateway).
- **Symptom:** 35 s after the retraction, new viewers still got live frames.
- **Cause:** The copy waited without a bound for every track to end.
- **Fix:** The tracks get the same 10 s as after a closed session. A retraction overtakes the last groups on a slow uplink, so ending them at once would lose those.
- **Cost:** If an encoder does not end its tracks, the gateway retracts 10 s later than moq-relay.
- **Test:** `gateway::catalogs::retracts_a_broadcast_whose_tracks_outlive_its_announcement`, which fails with the old gateway.
