# 306: 10,000 sources in one broadcast stopped a gateway's listing

- **Found by:** an independent model tester (guards).
- **Symptom:** An unrelated new broadcast was not playable after 43 s, with one core saturated.
- **Cause:** Each listing event compared every source with every other. Each replaced announcement also visited all tracks of the broadcast.
- **Fix:** Sources are in ordered sets, by rank and by id. A replacement visits only the viewed tracks.
- **Cost:** A few more small collections for each broadcast; their memory was not measured.
- **Test:** `gateway::isolation::lists_a_broadcast_after_one_with_many_sources`, which times out with the old gateway.
