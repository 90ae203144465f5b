# A break that is longer than the cache

## Problem

600 tracks of 5 Mbit/s cross an origin, a hub and an edge, each with 1 GiB of cache (2.4 s). The hub pauses for 3 s. The publishers have every frame, but the origin never recovered.
Its protocol thread was saturated, mostly in eviction.

## Four causes

Each row adds to those above it. These are single replays of 36 to 45 s on eight cores of a very busy machine, so only the last step is certain.

| Cause | Change | Frames delivered |
|---|---|--:|
| | None | 10% |
| Each track fetched up to an eighth of the cache, which was evicted before it was sent. | Fetches share half of the cache, and eviction spares their answers (`store/fetch_budget.rs`). | |
| Each eviction searched every track to free 1 MiB. | Each track and segment that it examines adds to what it frees, up to a sixteenth of the cache. | 30%, 39% |
| Whole backlogs were evicted in rotation. A reader that lags by more than one rotation finds none of its records, like a loop under LRU. | A relay evicts the newer half of a backlog. The final step also gets the time to reach the margin. | 65%, 68% |
| | The I/O workers of `threads.md` | 75%, 78% |
| The origin read 570 MB/s from ten publishers, but its one link had two batches in flight and sent 230 MB/s. | While the cache evicts unsent records, a fast link has twelve. | **100%** |

The link then sent 770 MB/s, and had caught up 4 s after the break. The first three changes were not tested for being necessary beside the last.

## Result

Alternately, `a244c1b` delivered 14% and 49% with over 1,600 gaps, and the new build 100% twice, with no gap or violation and a longest delivery of 5.2 and 3.9 s. One run each also
delivered everything with 2,000 tracks of 0.75 Mbit/s in 512 MiB, with 256 MiB, and with a break of 6 s.

`relays_recover_many_tracks_from_a_break_that_exceeds_their_caches` bounds the waste in the simulator. With its parameters and a longer run:

| Cache | Received / sent, before | After | Bytes evicted for each visit, before | After |
|---|--:|--:|--:|--:|
| 2.4 s | 1.65 | 1.30 | 1,327 | 2,793 |
| 0.8 s, a break of 5 s | 2.00 | 1.19 | 1,327 | 1,589 |

**No automatic test covers the fourth cause,** which is in the driver. In the simulator, even the old code delivers everything.

## What failed

- The profile pointed at eviction, and the first two changes were expected to suffice. The counters of bytes in and out showed the last cause.
- A simulation in which the publisher's link is as slow as the hub's cannot tell the old code from the new: a saturated publisher sends repairs first, so little is wasted.
- Pacing with an eighth of the cache for one track stalled a 256 KiB cache behind a round trip of 210 ms. The old code escaped only because its pacing lapsed at each sweep.
- The longer work budget made 20 writes of a publisher visit 12,288 tracks, over the bound of 8,192. A publisher keeps the short one, so its search is amortised less.

## Limits

- Paced fetches carry at most half of the cache in a round trip.
- Twelve batches are up to 1.5 MiB ahead of a marker or a heartbeat, if a fast link slows down while the cache is short.
- A relay still reads live records that it will evict. Pausing those streams at the publisher would remove that waste.
