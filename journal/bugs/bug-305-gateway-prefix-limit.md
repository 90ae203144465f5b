# 305: one viewer made the gateway exit

- **Found by:** an independent model tester (guards).
- **Symptom:** A viewer subscribed to more tracks than the relay's `max_client_prefixes`. The relay refused the edit, and the gateway exited with 1.
- **Cause:** The gateway's interest was the unbounded union of its viewers' tracks.
- **Fix:** The gateway reads the least limit of its relays from their `HELLO` (`Subscriber::get_max_prefixes`), and rejects only the request that would exceed it.
- **Cost:** None.
- **Test:** `gateway::isolation::refuses_only_the_tracks_that_exceed_the_prefix_limit`, which fails with the old gateway.

## Limits that the gateway did not know

- **Symptom:** A relay that restarted with a lower `max_client_prefixes`, or had a low `max_client_edit_rate`, still ended the gateway.
- **Cause:** Every refusal of the subscriber was final, and no `HELLO` states the edit rate.
- **Fix:** After those two refusals the gateway connects a new subscriber, and its tracks continue through a fetch of what they missed. It refuses the tracks above the new limit, or a quarter if the limit is a link's. It sends at most one edit in 100 ms, and doubles that interval at each further refusal. The new subscriber starts with the token that the relays accept, which an independent model tester found missing by reading.
- **Cost:** That interval delays joins until the gateway restarts. Fetches in flight fail.
- **Test:** `gateway::isolation::keeps_its_viewers_when_a_relay_refuses_its_edit_rate` and `refuses_the_excess_tracks_when_a_relay_restarts_with_a_lower_prefix_limit`, which fail with the old gateway.
