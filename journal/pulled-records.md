# Live records are pulled at the flush, from one shared ring

## The problem

Each small frame was copied to a send buffer for every reader, which loaded that reader's cursor and buffer while the frame arrived. A session whose last batch had left anything
unsent lost its buffer, and after 50 ms it ranked its cursors: three B-tree insertions and removals for a turn of often one frame. A hub that was short of CPU therefore spent more for each frame, and stayed behind.

## Measurements

`cargo bench -p trackmesh-proto --bench hub` runs a hub's state machine without sockets: 12,000 tracks of 200 B frames, 400 sessions and 10,000 viewers. The figures are cores, on a busy Intel virtual machine.
The builds of one row ran at the same time on four cores. Rows differ by up to 1.7x, so compare only within one.

| | Send buffer | Pull from the logs (883453d1) | Pull from the ring (3ee2baae) |
|---|--:|--:|--:|
| `edits=0`, 3.7 million frames/s: ingest and fan-out | 0.83 | 0.25 | 0.27 |
| The same run: output | 0.11 | 0.54 | 0.16 |
| The same run: total, with timers | 0.99 | 0.85 | **0.47** |
| With edits, total | 1.78 | 1.60 | **1.27** |
| `viewers=2000 flush_ms=40`, total | 0.74 | 0.70 | **0.56** |
| `viewers=5000 sessions=5000`, total | 1.28 | 1.47 | **1.06** |

Each row is one run, made before those commits were rebased. The two pull builds also have the store's shared segments, and the last row's ring build its batched ingest, so only the last two columns of the first five rows differ by one change.
In four more runs with edits, pulling from the logs took 0.93 to 1.01 of the send buffer's time. The send buffer's build had link-time optimisation, and the others none.

## Options

| Option | Result |
|---|---|
| Each flush scans all the session's live cursors against a bitmap of changed tracks | Not built. Its cost follows the cursors and not the frames, and something must still tell which of 5,000 sessions have output. |
| A record queues its cursors, and the flush reads the logs, with prefetching in batches of 32 | Built; no gain. A record is five dependent loads away (cursor, track, segment, entry, bytes), on 12,000 segments in as many pages: 150 to 200 ns a frame. |
| A `LogReader` in each cursor | Not built. It saves one load, adds 24 bytes to each route, and pins a segment for each stalled cursor. |
| **A record is copied once to a ring, and each reader queues 12 bytes that refer to it** | Chosen: 44 ns a frame. A flush makes two independent loads, and its records lie in a few hundred pages. |

The wrong guess was that the pull of the bare prototype would stay as cheap on the real store. The ring's first version was no better either, with 115 ns: "prefetching" a cursor went through `Slab`'s index,
which loads the entry's tag and so waited for the miss. `TrackMap` now has its own entries, whose address needs no load.

## The design

- One byte of flags for each cursor says whether it is steady, queued, or has queued chunks. A new record reads only that byte.
- The ring is a cache. If a chunk has expired or may be late, or its cursor has changed, the cursor is queued and reads the log. No rule about gaps, pauses or repairs is repeated there.
- A session that is behind costs the same for each frame while its chunks are in the ring, for 250 ms. After that, one visit to a log sends eight frames or more. From the logs, a frame cost 105 ns with 16 ms flushes, and 84 ns when flushes were 200 ms or 64 KiB apart.
- A batch can no longer end inside a record, which removed three special cases from the engine.

## Ranking

[Ranking in rounds](late-ranking.md) has replaced this rule.

Priorities matter when the link is the limit. A relay that is short of CPU, on a link with no measured delay, now serves cursors in round-robin order until the lag is 500 ms.
It must rank in the end, because `OVERDUE` for a starved track comes from the ranked cursors. This rule was not measured on T18, and has no test of its own.

`cpu_failover`'s crash loop has a longest silence of 2.2 to 2.5 s with limits of 0, 250 and 500 ms alike, over five CPU costs each. Two of 16 schedules exceeded its bound, with 3.6 and 4.2 s; the second had the old rule. That late notice is not diagnosed.
