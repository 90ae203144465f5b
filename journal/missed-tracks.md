# Naming what a break hid

P4 requires an event for every epoch that began while its path was covered. The first design had relays recall
tombstones for the subscribers that they had at that moment, and patched each hole with a timer.

## Holes

| Case | Cause | Now |
|---|---|---|
| The subscriber is away when its edge's break ends, even for 3 s | It recalled only after 5 s of absence, and only for that time. It cannot see its edge's break. | Every later session recalls everything. The 5 s threshold and the relay's recall 10 s after its start are gone. |
| The origin stays cut off, and the publisher reaches its fallback late | Only the origin had the tombstone, so the first notice was a `PrefixGap` after 60 s. | The publisher keeps tombstones too, and the clip is named at once. |
| A partition outlasts the tombstone and the claim | Nothing remained of either. A camera that kept the claim did not help, because a new claim's recall assumed that nothing had expired. | `EXPIRY` |
| Seeds 6929, 42210 | Only a closed session counted as an absence, so a first listing that came after 20 s had no recall. | The absence starts at the request. |
| Seed 32156 | A tombstone that arrived while a closed session's routes were pending was ignored, and never repeated. | That of an ended track counts at once. Without one, a skip follows after one retention instead of 5 min. |

Recalling everything could multiply the load after an edge's restart, so a relay combines all waiting requests for an
origin into one listing.

## A failover at a transit relay

A relay recalls when it replaces a lagging upstream (`slow-failover.md`), but that served only its own subscribers. The relays
downstream keep their upstream, and the origin stays reachable, so they had no reason to recall. `transit_recalls` puts the subscriber
two relays after the failover. In 3 of its 9 cases, 3, 14 and 18 tracks had no event, and there was no `PrefixGap`. Now every track is named.

The relay sends the empty `TOMBSTONES` that already follows an import down the origin's interest tree. Its `complete_age`, which was
always zero, now has the delay, because an import's recall covers only one retention. Each relay sends it once its own demand is
listed: a track that expires before that listing must have its tombstone by the time of the downstream recall.

`EXPIRY` was rejected on paper. It reaches the whole mesh, and gives a `PrefixGap` for tracks that the origin can still name.

By its code, a relay of e462f3f takes the message for an import. It and the relays after it then recall only the last retention. That was not run.

## Long partitions

These were rejected on paper:

| Option | Against |
|---|---|
| An origin keeps one summary claim for good | The claim widens to `/league`, and draws every subscriber's interest. |
| Tombstones do not expire while any link is down | In a large mesh one always is. |
| A gap for `/` when a link returns after 5 min | The return of one edge from maintenance would alarm the whole mesh. |
| Origins flood each expiry | Constant traffic for a rare case |

`EXPIRY` costs nothing in a connected mesh: each relay derives the entries from its router, and sends them only on a link
that joins two partitions. It is conservative, since an old origin may have had no tombstone.

The same message covers an origin that appears and fails inside a partition. Keeping an entry for each at every relay
cost 17 B for each restart and neighbour, against a bound of 4, so only a relay with an absent neighbour does. An isolated relay reports a gap every 5 min
instead of once at the end, because a restart may be what ends the isolation.

An entry has only the common ancestor of an origin's claims, which hid a new claim between two old ones. It now has their version too.

`origin-histories.md` has the later design, for restarts inside a partition and for crashed origins.

A publisher's tombstone starts a new lifetime at its next origin. Doubling the subscriber's memory of delivered tracks to match
failed the soak test (48 MB against 39). A tombstone that is older than that memory now gives a `PrefixGap`, not a skip.

## Needless gaps

An origin counted as lost if it had been unreachable for a retention when any other path came up, and a quick restart was
recognised only if the new process had claims and appeared after the grace period. A restart, a drain, a partition of 25 s
and a crash before the request gave a needless `PrefixGap` in 7 of 8 scripted cases. With `ORIGIN_STOP` none does.

`shutdown` alone does not prove a stop, because removing a peer from the configuration closes with it too. A relay that is
down for over 5 s still causes a gap: its neighbours cannot tell that from a partition, in which any publisher may have used it.

A clock starts at zero with its process, so `now - age` saturates. Gaps and tombstones therefore store an age with a time.

## Where a track starts

| Seed | Cause |
|---|---|
| 55374 | A track that was withdrawn before it started was remembered as joinable. The first fix also revived tracks that had ended before their listing (seed 86910). |
| 66562 | A `POSITION` at the end of a track overtook the announcement of that end. |
| 76844 | Only a live successor kept the groups that it began during the tail. |
| 31077 | A wait of 900 ms stood for "the publisher is alive", but a silent one stays stalled for 1.25 s. A probe replaces it. |
| 59616 | `SYNCED` for an ancestor, from a session that lagged, did not count for the narrowed prefix. |
| 72185 | After `NOT_CACHED`, a second detached route did not change the state, so the reader was never told to ask again. |

## Query floods

A limit for each session cannot protect a link, and a fixed limit for each link is wrong for most capacities. Queries now
share a saturated session with records, one byte in five, and senders take turns. The limit for each session stays, since it
also bounds the publisher's work.
