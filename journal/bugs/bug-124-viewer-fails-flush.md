# 124: One viewer made `pub` exit with 1

**Found by** an independent model tester (core fixes). It came with the fix of [112](bug-112-status-0-after-loss.md), and was in no release.

| The viewer | Cause | Fix |
|---|---|---|
| Rewinds, or returns from its own break, at an edge that has just started | A young edge took every expired fetch for the result of its own outage. | An edge cannot know how long it was gone. For a subscriber that has sent `RECALL` (a lost track has no `RESUME`), it sends `DELIVERY(lost_at_join)`. A relay on the way turns that into `lost` only if its neighbour had requested records, and has just returned after over one retention. |
| Rewinds at an edge that has just returned from a long outage | The first fix judged every new session. | Only a subscriber that has returned from a break counts. Only the script `status_after_long_crash.py case=rewind` tests this. |
| Is slow, at an edge with a small cache | The edge fetched evicted records again, and reported their expiry. | A live stream's gap does not count if the relay's own cache may have dropped those records. |
| Rewinds by 30 s over a slow link between relays | Any fetch made an ended track late. | A fetch counts only if the track or its route is newer than the request. |

**Tests.** In `flush_reports::`: `break_of_a_subscriber_fails_no_flush`, `slow_subscriber_of_an_edge_with_a_small_cache_fails_no_flush` and `rewind_over_a_slow_link_fails_no_flush`. `e2e/cases/run.sh 124`.
