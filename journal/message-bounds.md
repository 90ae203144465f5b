# Bounds on every message

## The problem

One client could harm another with messages that are not records. Three ways were known: one `NOT_CACHED` for each
`seq` of a huge range, tombstone pages ahead of video in an unbounded queue, and one prefix's tombstones evicting
another's. Reading every handler found the others. The figures are from the simulator, with 2 Mbit/s of video and a
5 Mbit/s link (`message_floods.rs` and `tombstone_floods.rs`). All 13 of those tests fail on e462f3f.

| One client | e462f3f | Now |
|---|---|---|
| answers a fetch of 5 records with `NOT_CACHED` for 2^40, and leaves | 2.5 MB to a subscriber in 8 s | 414 B |
| fetches 2^40 records past the end of a detached track | 164 MB in 40 ms | 193 B |
| fetches 30,000 expired records a second, whose `FETCH`es share the video's direction | video 2.9 s late after 3 s | 120 ms |
| fails over with 60,000 ended tracks | video 8 s late | 160 ms; all named |
| sends 3,000 tombstones a second | 9,480 of 24,000 named | all named; 40 ms; the edge has 2.5 MB |
| sends 25,000 a second | not measured | `PrefixGap`; 160 ms; the edge has 2.3 MB |
| sends 65,536 tombstones beside another prefix's 100 | none of those named, and a `PrefixGap` | all named, no `PrefixGap` |
| sends tombstones faster than a relay lists them | another subscriber's recall is not served | served |
| ends 131,073 tracks without a relay | the first is a silent loss | `PrefixGap` |

With real processes, `pub` ended 60,000 tracks and its relay was killed. The subscriber was behind a 5 Mbit/s proxy, and
the machine was busy. The figure is the video's greatest added delay, in three runs each:

| Binaries | Delay | Lost |
|---|---|---|
| e462f3f | 12.1, 6.0, 12.1 s | 7 s of video in two runs |
| With link shares, without the query window (one run) | 1.1 s | nothing |
| Now | 0.18, 0.18, 0.18 s | nothing |
| A new edge; origins and clients of e462f3f | 0.18, 0.18, 0.18 s | nothing |

## The general bounds

- **Input.** A body has at most 32 KiB, and no decoder allocates from a count. Each message spends work budget, and a session
  whose budget is spent waits with at most 256 KiB of input.
- **State.** Most output is built from state when the socket has capacity, so it has no queue.
- **Outbox.** The rest is queued encoded, and counted in bytes; the old limit of 4,096 entries allowed 64 MB of pages. A message
  that its sender repeats is *dropped* from 512 KiB (2 MiB for a sender with under four queries). Any other is *kept*, and
  the session is closed at 8 MiB, which is a break that the peer reports.
- **Shares.** While records wait, *control* and *queries* each get 20% of a link, from the same kind of token bucket.
  *Routes* and *repairs* have the scheduler's shares. A client has at most 32 KiB and one batch of queries unacknowledged.

## The audit

"Relays" means that a client which sends the message is closed.

| Message | What bounds its work and memory | What bounds its queue and share |
|---|---|---|
| `HELLO` | Once. `heartbeat_interval` counts up to 10 s; `max_lag` and `max_entries` are only compared | One |
| `CLOSE` | Once; tables are freed in slices | One |
| `ACK`, `PING`, `CLOCK` | Constant; `bytes_read` is at most what was sent | A flag; a fixed number for each batch |
| `TOKEN` | The edit rate. **Fixed:** one for each call, and tracks are visited only if the right to publish changed | The latest |
| `GRANT` | Only after `TOKEN`; the client's own interest | The latest |
| `LINK_COST` | Relays; the origins of the link | The latest |
| `ROUTING` | Relays; 65,536 origins, 1,024 claims each, 2^21 in all. `seqno` and versions are only compared | State: flags for each origin. **No share** |
| `GOAWAY` | Constant | Kept, one; control |
| `FLUSH` | One start in 10 ms plus 10 µs for each track, in slices; the latest counts | The latest |
| `CONFIRM` | Constant; `flush_id` is clamped | Kept, and waits for capacity; control |
| `EDIT` | The edit rate and the prefix limit; sliced | State, 4,096 changes ahead of markers. **Fixed:** control |
| `MARKER`, `SYNCED` | Must match the receiver's own edit or prefix; sliced | State: a counter; routes |
| `RESUME` | A table limited in bytes; `seq` moves only the sender's cursor | State, 4,096 passed on. **Fixed:** control |
| `ANNOUNCE`, `WITHDRAW` | Route and epoch quotas. The cache is sparse, so no `seq` allocates | State: a set of tracks; routes |
| `UNPARK` | `count` stops at the first alias that is not parked | As `ANNOUNCE` |
| `FETCH` | 256 for a track; only cached records are sent. **Fixed:** one gap beyond the known end, and one look-up for all waiting fetches | State, 32 for a track. **Fixed:** control |
| `REPAIR` | The range is a counter; the records must follow | State; repairs |
| `GAP` | Constant for any range; 256 stored for a route; one event for any number of groups | State; sent in its track's turn |
| `NOT_CACHED` | The same. **Fixed:** a publisher's counts as `expired`, and so is not fetched again | The same |
| `CANCELLED` | Constant | Counts as an unanswered fetch. **Fixed:** control |
| `PARTITION` | Constant | Kept; control |
| `REFUSE` | Relays; the sessions that cover the path | Dropped; control |
| `SEEK` | A client's allowance; 1,024 hops. **Fixed:** the scan of the cache spends work budget | Dropped; queries, round robin |
| `POSITION` | Passed only to a reader of the track | Dropped; queries |
| `RECALL` | One for a subscriber's session. A page examines at most 16,384 entries. **Fixed:** a recall ends after 65,536 | Dropped; queries; two recalls for each origin |
| `TOMBSTONES` | 65,536 at an origin. **Fixed:** eviction by prefix, incremental listing, 524,288 at a subscriber | **Fixed:** 64 KiB for a subscriber, then a cursor; queries |
| `PREFIX_GAP` | The subscriber's own interest | Kept; control |
| `ABSENCE` | Relays; one entry for each relay id, for one retention | Kept at first, dropped in transit; control |
| `RATE` | Relays; constant | State: a flag for each cursor |
| `LAG` | Relays; constant | Dropped; control |
| `OVERLOAD` | Relays; an origin's publishers | Dropped; control |
| `ORIGIN_STOP` | Relays; passed on once for each known origin | Kept; control |
| `EXPIRY` | Relays; passed on if new; 1,024 forgotten origins | Kept; control |
| `DENY` | One look-up | Routes; to a publisher kept, in slices; control |
| Unknown types | Ignored | None |

Every "kept" queue had no limit before, and no "control" message had a share.

## Options

- **Drop a slow subscriber's pages, and send `PREFIX_GAP`.** Not built. Naming a whole log needs a queue of 3 MB, which one
  publisher could fill at each of 10,000 subscribers; a smaller one turns every large failover into a needless notice.
  A paused request is one cursor, and the origin's log is the queue. It becomes a gap only if the origin evicts those
  tombstones or is lost.
- **Evict by publisher.** Not built: a client chooses its name, and trusted clients share one grant. Paths need no identity,
  and work in a gateway's own log too. Always descending to the largest leaf would evict a match that has just ended before
  an old one, so the descent stops at prefixes of 1,024.
- **Saying where the eviction was.** A relay recalls one prefix for all its subscribers, so fair eviction alone would still send the
  other prefix a `PrefixGap`. A new message type would not pass a relay of e462f3f. The page instead has an entry with an
  `end_age` that no coverage can precede.
- **One share for control and queries.** Not built: one page would hold up edits for 80 KB of records.
- Most of the flood was not the publisher's. Each import made every relay list the last 10 s again, ten times a second. With the cursor
  kept, the failover costs 43 bytes for each tombstone.
- A wrong guess: that shares would be enough. They were in the simulator, whose sockets hold 32 KiB. A real proxy buffered
  a second of pages before any record had to wait, hence the query window.

## The property test

The `session` fuzz target had extreme numbers, but did not check that output ceases. Its scripts are now also the seeded test
`scripted_peers`, which bounds the output of a step, the heap, and the bytes and wake-ups after the last message. It keeps only the steps that
close no session. Its first version passed on e462f3f, because a second scripted origin kept the track from becoming detached.
It now fails there within its 80 seeds. Its first settling time of 1 s took the `SYNCED`s of a starting relay for endless output, in 2 seeds.

With more seeds it found a loop: a subscriber fetches again after `NOT_CACHED` on a live route, and its relay answers from the
stored miss, at 40 kB/s for ever. A publisher can no longer cause it. A neighbouring relay can, unless
relay and subscriber apply the same rule to a miss on a live route.

## What remains

- `ROUTING` has no share, because a `SYNCED` or `WITHDRAW` must not overtake a retraction.
- Fetches are sent in order of arrival, so one client's can delay another's repair on a full link, by up to 32 for each track.
- One `SEEK` scans a whole track's cache, and a publisher that alternates two grants has its tracks visited for each `TOKEN`.
  Neither is sliced, though each ends its call.
