# 112: status 0 after a loss that the origin cannot see (open)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** `pub` exits with 0 although a subscriber lost frames, with a notice. A 7 MB frame takes 14 s on the second link, and the hub restarts after `pub` has exited.
  By reading, an outage of over one retention does the same if it is beyond the first hop, or if another session at the origin requests the same prefix.
  A second tester showed it for a hub's outage of 14 s in which the origin restarts or drains. Each origin process then sees under one retention of it, and the publisher does not add them. No fix of that was tried.
- **Cause:** The origin knows only its neighbours. Each of these losses is within the limits of P1: no path carries the frame within `max_lag`, or the break outlasts the retention.
- **Fixed:** the outages that the origin can see, as [117](bug-117-hub-outage.md).
- **Considered, and not built:** Acknowledgements that are aggregated over the interest tree, or failing the flush when a fetch is answered as expired. With either, one slow or
  suspended viewer fails every publisher that it watches. Neither can tell a crashed edge whose viewers have moved from one that is cut off with them.
- **Test:** `e2e/cases/run.sh 112`, which is expected to fail.
