# A flush lasts one retention

All recovery fetches from the publisher's cache. `CONFIRM` let the publisher leave about 9 s early, on a guess about who still needed that cache.
Bugs 101 to 111 are the ways in which the guess failed. Custody at a second relay would need unrequested replication and exemption from
eviction, and was not built. The publisher now stays until its records have expired, and fails if it cannot tell that the mesh could fetch them.

## Costs

- `flush`, `finish` and the exit of `pub` take 10 s from the last write, not at most 750 ms.
- A flush can fail although every subscriber has every frame: if its relay has lost all links, and cannot tell who is
  behind them. [819](bugs/bug-819-status-1-without-loss.md) removed the other cases.
- An earlier publisher at a new relay no longer waits for an absent neighbour, so publishers should be upgraded first.

## What failed

The first version waited for the origin's whole backfill. For a publisher that was split over two full links, the confirmation
missed its deadline (2 of 38 cases of `flush_is_confirmed_once_both_origins_have_forwarded_their_tracks`).
A split publisher is no longer backfilled, and a confirmation waits at most 2.5 s for a backfill.

## A needless gap that it found

The first draft of `relay_crash_at_any_time_of_a_flush_loses_nothing` cut links for 3 s. A subscriber with that cut, whose edge restarted
6 to 7 s later, got a `prefix_gap` that the oracle calls needless. No message marked the end of a recall, so a subscriber whose session closed within 5 s of one
counted both breaks and the time between them as one absence. That exceeded the new edge's uptime and one retention. A relay now ends each subscriber's recall with an empty page,
and the test cuts for 3 s again. Without that page, 16 of its 924 cases fail.
