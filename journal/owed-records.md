# Records that are owed after an outage

## Oversized groups

A subscriber got `group_too_large` for a group that began during an outage. The obvious fix, not
treating a resume cursor as a join, misses two cases: a restarted relay has no cursor, and neither has
a subscriber whose track began in the outage. Only the subscriber knows what it is owed. The gap is
therefore advice: a joining reader takes it, and any other fetches. The wire format did not change.

## A publisher that has gone

The oracle excused every loss from a stopped publisher. It now names a holder for each track, and a
flushed publisher passes that role to its relay. Random publishers are rarely flushed by chance, so
a flushed exit became a fault of its own. Eight of 8,000 seeds then failed, and the outside check
found the same loss on real processes: an origin withdrew an unended track after 900 ms, although
it cached the tail for 10 s.

| Option | Verdict |
|---|---|
| Keep the route live for one retention | `TrackInterrupted` would be 10 s late, and newcomers would start a dead track |
| Announce it again to whoever sends a resume cursor | Fails for a restarted relay, and for a track that began in the outage |
| The origin writes an end record | The publisher may continue the track elsewhere |
| A flag in `ANNOUNCE` (E7) | Chosen |

The flag is on the route, not the track. With two origins, flags on the track would keep each other
clear around a cycle. A relay drops an abandoned route while it has a live one, or the old origin's
tree would carry the new origin's records for 10 s.

A publisher that finished after a move stayed for 2 s so that subscribers could fetch. One that was
cut off for those 2 s got `publisher_lost`. Replaying the whole cache at each move would send 10 s of
every track, so the origin fetches its holes only when a track ends.

## Epochs

An interrupted epoch was superseded the moment that a younger one looked live. Routes are withdrawn
and announced one at a time, so that moment occurred at both ends of an outage. It now gets the same
500 ms as any other, which delays a restarted encoder by as much.

The test for that found a silent loss. Listings follow table indexes, which are reused, so after
about 20 s of churn the live epoch was announced before its ended predecessors, and those were never
started. Relays now announce the epochs of a path oldest first.

## A gap before a withdrawal

On an overloaded link, an ended track sometimes closed as `lost`. The gap, the end record and the
withdrawal arrived in one read, and the gap went with its route before any reader had passed it.
The gaps of a withdrawn route now stay until they expire.

## State

Who may declare a record lost was inferred from three flags and arithmetic on a deadline. It is now
one enum, `LocalState`, to which these fixes added two states. Its deadline stays a separate field:
an enum with a payload would take 16 bytes where the two fields take 9.

## A backlog of short epochs

A subscriber fetched an ended epoch only at its turn, which is one round trip for each. The outside
check saw only a missed deadline (3.8 s of recovery). A harder case showed loss: with a path that
restarts every 100 ms, a 240 ms round trip and a 4.8 s cut, 34 of 200 epochs arrived and about 150
had no event, because an owed epoch whose route went before its turn was just forgotten.

The first answer was a documented condition, which fixes nothing. Now every waiting ended epoch is
fetched at once, and one without a route still gets its turn, so it ends with an event. Its
timeouts count from the withdrawal; counted from its turn, each would delay the live epoch by 500 ms.

## An epoch that never gets a turn

An epoch that began during a cut, and was announced after a younger one had started, waited behind it
until it expired, with no event. The oracle missed it because it excused every overlapped epoch. Reading
the code showed the same silence for an abandoned epoch, and for one that was withdrawn during its
predecessor's 500 ms.

| Option | Verdict |
|---|---|
| Deliver it, and then return to the running epoch | Shows stale video, and the return skips groups of the live track |
| `TrackStarted`, a gap and `TrackEnded` inside the running epoch | Epochs would interleave |
| `TrackEnded` as `superseded`, without a start | The gateway and `sub` key their state by path, so it would end the running epoch |
| A new event, `TrackSkipped` | Chosen. It is emitted at both places where an epoch ceases to be owed. |

The oracle now requires an event for every owed epoch by the time that it expires.

The report can be early. In a 3.3 s cut on real processes, 6 of 640 epochs lost their route while they waited,
were reported, and then arrived whole. Waiting one retention before that report would avoid it; this is not built.

## An ended epoch that is overtaken

Across a one-way cut, an epoch that was announced as ended waited for its fetch, while the next one arrived
whole. The first lost its route, and was superseded after 500 ms with no frame. That limit exists to show a live
picture soon, so it now applies only while another epoch runs. Testing just the selected successor kept a
third, running epoch waiting for 10 s in 2 of 100,000 seeds. The independent check found the loss with a
random schedule; the simulator's oracle accepts `superseded` on any path with two epochs.

Two new seeds on six machines showed both edges of that rule. An epoch whose *end* was behind the break was still
cut off after 500 ms by an ended successor; it now gets 5 s. And after a 14 s partition, an epoch expired between
its announcement and its fetch, so five complete successors waited 10 s for its route. An epoch that was announced
late and is older than retention no longer gets that wait.

Another seed swapped two ended epochs. We guessed that their announcements had arrived together from a cut link,
so that flush delay decided which looked older. That defect was real, and within 50 ms the order of announcement
now decides, but 3 of 20 runs still failed, as they did with a wider rule. The relay had interleaved the two
backlogs, so the younger epoch's end came first. A start now waits up to 500 ms for the end of an older owed epoch.

## A second restart behind a drained origin

A draining origin left once its neighbours had its records, and they inherited the ended tracks (D6). But a
route is requested by origin, so only sessions that already had the interest could get them. The independent
check restarted the origin and then a lagging subscriber's relay, as the manual prescribes, and 8 to 16 of 206
frames were lost, with a notice.

| Option | Verdict |
|---|---|
| The neighbours become origins of the tracks | Every closed link to an origin would flood claims, and several partial copies would compete |
| The neighbours advertise a path to the dead origin | Nobody can raise its `seqno`, so the path may stay infeasible |
| The origin drains until the tracks expire | Chosen. A drain takes up to 10 s on every origin. |

We first exempted a publisher that the drain itself sends to its fallback, to keep most drains at 1 s. A second
reader lost frames that way: a publisher that exits or crashes just then never hands over its records. It also
exited at once if everything was confirmed, even by a relay that had crashed; it now waits 2 s for another.

The longer drain would have refused a client with a dead fallback for a whole retention. A client that returns to
the relay therefore declares no fallback. Counting refusals instead also declared that to healthy relays.

An origin that crashes still leaves only the inherited routes.
