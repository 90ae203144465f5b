# Routing

## Problem

Interest in an origin must go to exactly one neighbour, on any topology. Two neighbours mean
duplicates, and a cycle keeps its own demand alive. The hard size is 2,000 relays that are all
origins, with hubs of 400 neighbours: 4 million (relay, origin) pairs, and 800,000 (origin,
neighbour) pairs at one hub.

## Against BGP and Babel

| | BGP | Babel | trackmesh |
|---|---|---|---|
| Loop freedom | At rest, by the whole AS path | At all times, by feasibility | Feasibility |
| A dead destination | Explores ever longer paths, damped by a timer | Tries only feasible backups | As Babel |
| Transport | Reliable; only changes are sent | Datagrams; periodic updates and retries | As BGP, so an idle mesh is silent |
| New seqno | None | Reaches everyone with the periodic updates | Goes only to relays that asked |
| Destination | Prefix | Prefix | Origin; prefixes are separate claims, so a failure moves one path per origin |
| Cost of a move | A table write | A table write | A listing, so interest lags behind the path (R7) |

## Method

Unless stated otherwise, figures come from a throwaway harness of routers alone, in virtual time,
with one seed: 2,000 relays in 8 regions, each region with 2 cores and 8 more hubs, dual-homed
edges, one core with 400 neighbours, link costs that grow with delay, 200 origins, and output
flushed every millisecond. Counts are deterministic. Each variant changes one thing. The first three
sections predate batching.

## Hop lists buy almost nothing

The starting design had the whole path in every update. The guess was that it would cut exploration
after a failure. It does not, because feasibility has already rejected those paths.

| Listed hops | Origin death: messages | MB | Last message | Region loss: MB | Heap, all relays |
|---|--:|--:|--:|--:|--:|
| 8 (commit 8137250) | 71,002 | 3.10 | 350 ms | 51.4 | 224 MB |
| 2 (chosen) | 71,058 | 1.85 | 350 ms | 29.8 | 205 MB |
| 0 | 71,058 | 1.04 | 349 ms | 21.9 | 189 MB |

Two hops stay because they show a duplicate relay id three hops away, and reject a short loop from a
peer that gets feasibility wrong. A bounded list also removes the limit on path length.

The starting design also rejected a path that held the receiver's id *in any incarnation*. With two
live relays of one id, that silently cuts one off from everything behind the other. Routing on
incarnations makes a duplicate id harmless, so it needs a report and no eviction.

## The current next hop is always feasible

In Babel, a cost increase of the selected path can make it infeasible until a new seqno arrives.
Draining is exactly such an increase. Each relay behind the draining one with no other path would
retract and start its grace period, for a planned event with a live path.

Staying with the current next hop cannot close a loop. The price is more exploration when an origin
really is dead:

| | Hub death: retractions | Seqno requests | Origin death: messages | Region loss: messages |
|---|--:|--:|--:|--:|
| Babel's condition | 87,825 | 51,927 | 45,976 | 72,507 |
| Next hop stays feasible (chosen) | 71,059 | 38,453 | 71,002 | 144,143 |

The last message comes within 30 ms of the same time in both. Messages about a dead origin delay no
viewer, so the rule that keeps live paths wins.

## Seqnos and selective advertisement

A request goes to the *cheapest* neighbour, not to the next hop. A new seqno reaches only those who
ask, so a cheaper but infeasible neighbour would otherwise never get it.

Adopting a new seqno makes every backup with the old one infeasible. Three policies:

| Adopt | Result |
|---|---|
| always | Four regional hub deaths in a series of nine deaths (40 origins, equal costs inside a region) left 136, 222, 9 and 52 (relay, origin) pairs waiting for a path. |
| on request, or when the cost has risen (chosen) | 81, 42, 0 and 12. One other went from 2 to 7. Core deaths were mixed: 28,000 to 85,000 messages against 48,000 to 51,000 for the three large ones. |
| on request only | In the standard mesh, the second core death took 49,397 messages against 16,961. |

Not advertising to a cheaper neighbour saves 30% of the messages after a hub's or an origin's death
(38,695 against 55,909; 71,002 against 101,927). That is less than expected, because not advertising
to the next hop, which both variants have, already covers half of an edge's links.

## Claims

The starting design pulled the whole set from one neighbour at each version. That costs a round trip
on each hop while a viewer waits, and bytes quadratic in an origin's claims. It was rejected on
paper. An append-only list makes every delta a suffix, so a neighbour's state is one number and
there is no change log. Pulling remains for initial tables, where pushing would send a restarted hub
400 copies of every claim.

Claiming two levels above a track gives `/` for short paths, and every edit would go to every
origin. Claims keep two segments and merge only at the limit. Cost at the origin and one neighbour
together, sending after every track:

| Tracks on one origin | Per track, 100,000 | Per track, 1,000,000 | Bytes, 1,000,000 | Final claims |
|---|--:|--:|--:|---|
| 60 per match | 0.29 µs | 0.36 µs | 1.3 MB | `/` (869 at 100,000) |
| flat | 0.38 µs | 0.38 µs | 23 KB | `/` |
| short, `/clips/N` | 0.25 µs | 0.17 µs | 28 KB | `/clips` |
| short, `/clip-N` | 4.6 µs | 4.3 µs | 32 MB | 576 |

Edges no longer hold every origin; see [origin filters](origin-filters.md).

## Batching

The first version had no output timer, on the guess that building messages from state would batch
enough. A run of 2,000 real processes showed otherwise: 577 MB of control traffic and a slow first
second. Changes that arrive a millisecond apart each cost a message on every link.

| Change, by itself | Case | Messages before | After | Cost |
|---|---|--:|--:|---|
| Batch paths that are no worse, for 20 ms | Hub restart, 2,000 origins, whole relays in the scale simulation | 729,563 | 137,292 | Cold start's last frame at 937 ms, from 930 |
| Batch claim changes above ten a second | 5,000 matches start in one second on 20 origins | 5,427,488 | 392,158 | Last claim arrives 61 ms later |

The second also cut bytes from 912 to 498 MB. Bad news and isolated new claims still have no timer.

## Bottlenecks at scale

`scale-simulation-runs.md` has the figures for whole relays.

- Message count was the first bottleneck; see batching.
- In the profile of the 2,000-origin run, routing input is 9% of all CPU, and the periodic sweep of
  cached tracks 12%. In routers alone the profile is flat: encoding leads with 14%, then hash
  look-ups.
- Every relay holds every origin and claim, about 420 B for an origin with one claim before the hop
  lists were shortened. That is small for a relay, and it is what bounds the simulator: 10,000
  relays that are all origins would need over 45 GB by extrapolation, and were not run.
- Each edge gets every claim from both of its hubs, which doubles the bytes of a cold start. Pushing
  only from the next hop would need the hub to know who selected it. Not tried.

## Found by the random tests

- A restarted relay reported an id clash, because a stalled neighbour still held hop lists with its
  previous incarnation. Only selected paths count now.
- That fix was incomplete: 3 of 100,000 seeds of the whole-system simulator still reported one. On a
  backlogged link, a dead relay's bytes outlasted the 2.75 s between the two sightings that confirmed
  a clash. Elapsed time proves no life, so each incarnation must now answer a probe. A relay on the
  path that already holds a newer seqno can still answer for a dead one; that needs both conditions
  at once, and costs only a log line.
- A link that stalled for over 60 s and resumed produced a loop: stale paths met relays that had
  forgotten their feasible cost. Default timers close such a session after 2 s, but they are
  configurable, so the forget delay is now at least `retention`.
- In S1 (12 relays, 66 links, no coalescing), the first bound of 3 messages per link direction was a
  guess, and random costs broke it. Equal costs take at most 142 messages; random costs take 391 on
  average and at most 646. The test now allows 2 and 5 per direction.
