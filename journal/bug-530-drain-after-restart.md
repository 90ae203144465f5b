# 530: a drain ends subscriptions to a native track that has restarted (partly fixed)

- **Found by:** an independent model tester (clients).
- **Symptom:** A viewer's subscription did not move to the second gateway, and failed with code 9 at the drain timeout.
- **Cause:** A client moves only to a route with the same first hop. A restart needs a new one (bug 529), and a gateway without viewers of that track does not know of the restart.
- **Fix:** Of a second trigger, a broadcast with tracks of several publishers. Each gateway named the one that it had listed first, and one that starts later now names the oldest. It still differs if an older publisher has added a track (bug 541).
- **Tried:** Deriving the hop from the listed epochs, on paper. It would change with each added or ended track, while an announcement that has viewers cannot, so more drains would fail. It would also differ from that of 0.4.0 during an upgrade.
- **Test:** `gateway::migration::gateway_that_starts_later_has_the_same_first_hop_for_tracks_of_several_publishers`, which fails with the old gateway. For the restart, `e2e/cases/run.sh 530`, which is expected to fail.
