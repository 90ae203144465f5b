# Fewer searches for each join, and fewer misses for each flush

This follows [the cost of a join](cheap-joins.md). The aim was 3 µs for each joined track, from 7.5, and it is missed: the changes below take about a tenth off a join.

## Measuring

One binary of `benches/hub.rs` takes 4.1 µs for a join on a quiet core, and took 7.8 µs under `perf` minutes before, so much of that 7.5 was the host. Builds on different cores differ by 20% at the same time.
Each ratio here is therefore the user CPU time of two builds that share **one** core, over the whole fixed run with its setup, on two or four cores at once. They evict each other's cache lines, as frames would.

| Change | Benchmark | Ratio on each core |
|---|---|---|
| One search for an overlap; none for a listing's tracks; one expiry entry for an edit; adjacent buckets for sibling tracks | `hub fps=0` | 0.88, 0.88, 0.84, 0.94 |
| Paths stored inline, alone (not kept) | `hub fps=0` | 0.97, 0.98, 0.96, 0.96 |
| Both | `hub fps=0` | 0.88, 0.81, 0.78, 0.81 |
| A chunk's header without branches; counters once a batch; announcements that borrow their path | `hub` | 0.96, 0.96 |
| The same, and a new record's fields in two cache lines of the responder | `hub` | 0.95, 0.94 |
| A prefetch of the session and its responder at each flush; no visit to a subscriber's requester | `hub viewers=5000 sessions=5000` | 0.86, 0.85, 0.85, 0.87 |
| A single prefix skips the upstream's general diff; a mask of depths for ancestors in the demand; and the last three rows | `cold_joins` | 0.90, 0.92, 0.92, 0.91 |
| Paths stored inline, alone (not kept) | `cold_joins` | 1.05, 0.90, 0.90, 1.06 |

The changes within one row were not timed separately. Against `7183802b`, a build with all that was kept, and with the workers' changes to the same code, took 0.95, 0.95, 0.81 and 0.88 for `hub fps=0`,
and 0.92, 0.84, 0.92 and 0.91 for `hub`.

## The wrong guess: that the strings' cache misses were the cost

Trees of paths take about 40% of a cached join and 55% of a cold one, and each comparison follows a pointer. A `Path` of 40 bytes, with up to 38 inline and compared as three integers, should have removed most of that.
It gained 4 to 7%. A node is searched linearly, so the processor presumably already overlaps those loads, and wider keys spread a node over more lines. It also needs `unsafe`, and by calculation 110 B for each route.
The commit "Store short paths inline" has it, and the next one removes it.

What helped was not searching. An edit of one prefix made about forty searches, most of them to learn that it nests with nothing.

## Where a cached join goes now

Shares of `hub fps=0`, on a build that also had inline paths, before workers counted the demand:

| Part | Share |
|---|--:|
| The session's two prefix sets | 12% |
| The cursor table | 9% |
| The demand | 9% |
| The lists of readers and of prefixes | 8% |
| The expiry queue | 5% |
| The track index | 5% |
| Encoding `ANNOUNCE` | 4% |
| Request times | 3% |

A track is visited five times: announced, parked, expired, withdrawn and removed. No part is large enough for a redesign to gain more than a few percent of a real hub, where joins are about a quarter of the time.

| Not built | Why |
|---|---|
| Announcements encoded once | Encoding is 4%, half of the fields change with time, and it costs memory for each route. |
| One trie of paths with integer ids | It could remove the first, the third and the sixth row, but each needs path order for nested edits and sliced scans. |
| `next_seq` in a dense array | By counting, it saves one of the six cache lines that a frame loads. |

## Cold joins

`benches/cold_joins.rs` links an origin, a hub and an edge. On a busy machine, a cold join of one track among 50,000 took 12, 38 and 56 µs there, before the last change. The track index is the largest part, with 10%.

### Above capacity

Edits wait in order, so above an edge's or a hub's capacity most joins are replaced before their answer. In the simulator, none completes at 1.4 times the capacity.
These are single runs on a busy machine, whose speed varied by a factor of two: 20,000 cold joins a second are offered to a 2-core edge behind a 1-core hub, each held for 0.5 s.

| Series | Build | Joins with a frame, of 100,000 | Delivery p99 of a viewer with no edit, ms | Hub, cores |
|---|---|--:|--:|--:|
| 1 | `7183802b`, with the host at its fastest | 85,800 | 120 | 0.70 |
| 2 | `7183802b` | 40,200 | 420 | 0.44 |
| | With worker threads | 12,900 | 3,400 | 0.99 |
| 3 | With worker threads and a window | 8,400 | 1,100 | 0.46 |
| 4 | `threads = 1` | 70,100 | 340 | 0.76 |
| | `threads = 1` and a window | 49,200 | 310 | 0.69 |
| | With worker threads | 46,800 | 620 | 0.76 |
| | With worker threads and a window | 34,400 | 450 | 0.49 |

**Worker threads make this case worse, and that is not fixed.** They answer every edit at once, so all of them reach the core and the hub. By reading, the core decodes the upstream's announcements only in exclusive sections,
which take at most half of the time and serve the workers' requests first. The next step is to keep sessions on the core while the sections, and not the workers, are the limit.

The window let a relay that is short of CPU keep at most 4,096 prefixes unanswered, so that later changes could cancel out. It bounds the delay, but completes fewer joins, presumably because a change then spends most of its 0.5 s
waiting for its turn. "Defer small edits while a saturated relay has many unanswered" has it, and the next commit removes it. Sending the newest changes first was not tried.

## A large listing beside small joins

Widening to 100,000 tracks on a 200 Mbit/s, 100 ms link still raises small joins from 100 ms to a p99 of 300 to 360. `ss` shows why. The connection's BBR is in its start-up phase, with a window of 7 MB and an estimate of 121 Mbit/s.
It sends 4 MB of announcements in 140 ms, overflows the link's queue of 50 ms, and retransmits 0.9 MB. Everything behind the loss waits for two round trips.
The first join of those tracks costs only 30 ms, because the window is still small. No order of messages can help: the fix is to limit the growth of the sending rate to about 1.5 times in a round trip, in the transport.
