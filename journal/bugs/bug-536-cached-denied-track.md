# 536: a gateway served cached groups of a denied track

- **Found by:** an independent model tester (guards), once. The model that tried that lead reproduced it.
- **Symptom:** With one track of a broadcast denied at the relay, new viewers got 120 cached frames for about 2 s. If the track had finished, they still did 5 s later, also under the gateway's own deny list.
- **Cause:** The MoQ library serves an aborted track from its cache until its next request is rejected, and that waited 2 s for the listing. For a finished track it makes no request.
- **Fix:** That request is rejected at once. A denied, finished track renews the announcement, as a restart does (bug 519).
- **Cost:** None. By reading, a native track that ended before a relay's denial stays cached, because the gateway gets no event for it.
- **Test:** `gateway::access::serves_no_cached_group_of_a_denied_track`, which fails with the old gateway.
