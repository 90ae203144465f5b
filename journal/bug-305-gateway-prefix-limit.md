# 305: one viewer made the gateway exit

- **Found by:** an independent model tester (guards).
- **Symptom:** A viewer subscribed to more tracks than the relay's `max_client_prefixes`. The relay refused the edit, and the gateway exited with 1.
- **Cause:** The gateway's interest was the unbounded union of its viewers' tracks.
- **Fix:** The gateway reads the least limit of its relays from their `HELLO` (`Subscriber::get_max_prefixes`), and rejects only the request that would exceed it.
- **Cost:** None.
- **Test:** `gateway::isolation::refuses_only_the_tracks_that_exceed_the_prefix_limit`, which fails with the old gateway.
