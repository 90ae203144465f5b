# 315: Ready without a link (partly open)

- **Found by:** independent model testers (operator, storms).
- **Symptom:** A restarted relay that no peer accepted passed `/readyz`, so a rolling restart went on and cut the mesh. A relay whose only peer was itself failed it.
- **Cause:** `isolation_timeout` also ran before the first link, and `peer_count` included the relay's own entries.
- **Fix:** A relay that lists another relay is not ready before its first link. Entries that lead to the relay itself count as no peer.
- **Cost:** The first relay of a new mesh is ready only once a second has started. Three tests that waited for the readiness of a relay without a link now wait for it after the link.
- **Test:** `runtime::dialling::relay_with_a_peer_is_not_ready_before_its_first_link` and `relay_whose_only_peer_is_itself_is_standalone`; both failed without the fix. `ready_without_link.py dialled` is expected to fail.
- **Remains:** A relay that lists no peer, and that no other can reach, is ready. It keeps nothing on disk, so it has the same input as a standalone relay. Refused handshakes are no evidence, because any host can cause them. Listing a link at both ends avoids this.
