# 121: A failover after a lifted denial lost later frames

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** Within 15 s of a lift at its fallback, a client's failover lost 13 to 24 frames that were published after the lift, and `pub` could exit with 0. A track that ended in the failover ended as `lost`.
- **Cause:** The fix of bug 404 withheld everything before the group that was open at the announcement, because a relay that did not carry the track does not know the group of the lift.
- **Fix:** The relay asks the publisher for that group with `SEEK`, and withholds the track's records meanwhile. Serving them at once was tried first, and caused bug 419.
- **Cost:** One `SEEK` for each such track, and its round trip.
- **Test:** `denials::failover_to_a_relay_that_has_lifted_a_denial_loses_nothing`, which failed without the fix. `failover_after_lifted_denial.py` passes in its three listed modes.
