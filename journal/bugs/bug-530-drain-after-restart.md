# 530: a drain ends subscriptions to a native track that has restarted (partly fixed)

- **Found by:** an independent model tester (clients).
- **Symptom:** A viewer's subscription did not move to the second gateway, and failed with code 9 at the drain timeout.
- **Cause:** A client moves only to a route with the same first hop. A restart needed a new one (bug 529), and a gateway without viewers of that track does not know of the restart.
- **Fix:** A moq-lite viewer has a retraction before it gets the next announcement (bug 517), so it keeps the source's first hop. For a broadcast of several publishers, a gateway that starts later names the oldest.
- **What remains:** moq-transport viewers still need the new hop. The retraction at a track's restart makes the client detach its subscriptions to the siblings, which continue but cannot move. The gateways' choices differ if an older publisher has added a track (bug 541).
- **Tried:** Deriving the hop from the listed epochs, on paper. It would change with each added or ended track, while an announcement that has viewers cannot, so more drains would fail. It would also differ from that of 0.4.0 during an upgrade.
- **Test:** `gateway::migration::gateway_that_starts_later_has_the_same_first_hop_for_a_native_track_that_has_restarted` and `…_for_tracks_of_several_publishers`, which fail with the old gateway. `e2e/cases/run.sh 530` has the three remainders, and is expected to fail.
