# Scans of a whole link

## Problem

A responder's cut and its listings ran in slices, but a requester's work did not. With 300,000 routes on
a link, the example `call_time` showed single calls of up to 1 s. That exceeds the 750 ms after which
neighbours route around a relay, so one failure could cause the next.

## Measurements

The longest call at the relay below a diamond, in ms. Old and new ran side by side, three times.

| Event | What ran in one call | Old | New |
|---|---|--:|--:|
| Narrow | Parking the routes | 14 to 28 | 0.9 to 1.4 |
| Widen | The search for resume cursors; the scan at `SYNCED` | 13 to 18 | 1.3 to 1.5 |
| Upstream crash | Two refreshes of every track, one in hash order | 250 to 339 | 18 to 37 |
| Upstream restart | A refresh of every track | 73 to 110 | 2.3 to 3.6 |
| Upstream power loss | The same as a crash, and a deallocation for each track | 776 to 1,002 | 29 to 56 |
| Origin crash | A refresh of every track | 77 to 109 | 0.5 to 0.7 |

Moving the deallocation to the sweep took the power loss from 113 to 126 ms down to the last figure.

## Design

A refresh reconciles a track with the current state, so it can be late. Pending work is a set of path
ranges, not of track ids: it merges repeated requests, and cannot refer to a freed track. Two orders
matter. `SYNCED` waits for a pending refresh, which may announce routes. A marker that covers paths again
first finishes their cut, because the `UNPARK` behind it needs parked routes.

A fixed turn of 1,024 tracks would take 12 s on a relay whose turns are 40 ms apart, so a turn grows with
its lateness. Random scenarios have too few tracks to fill a slice, so 10,000 seeds were also run with
slices of one track, 3 ms apart. All passed.

## Not sliced

A closed session's routes are removed at once, because its slot can be reused at once. Visiting them in
memory order instead of hash order was enough for 13 to 26 ms at the origin, from 32 to 42.

We first took calls of 190 to 390 ms in the sweep for another scan. They vanish with
`glibc.malloc.mxfast=0`, so they are the allocator merging hundreds of thousands of small freed blocks.

## One budget, and closes

Seven constants each sliced one kind of work, and closes, watches and edits with many prefixes were not sliced at all.
They became one `WorkBudget`, and unfinished work became a timer that is due at once. Equal deadlines keep their
order, which gives round-robin service with no scheduler. Track timers have their own lane: 300,000 of them can expire
together, and heartbeats would wait behind them.

The slot was the only reason not to slice a close, so a closed session now keeps its slot until its tables are empty.
Its responder needs no closed state: nothing polls it.

The longest call into any relay, in ms. The first two columns are one run each.

| Event | 0.3.0 | Sliced | Also sharded tables and `mallopt` |
|---|--:|--:|--:|
| First listing | 92 | 83 | 8 to 12 |
| Watch at the origin | 550 | 19 | 8 to 11 |
| Split into 65,536 prefixes | 719 | 634 | 7 to 9 |
| Merge them | 455 | 44 | 17 to 21 |
| Subscriber crash | 545 | 228 | 5 to 7 |
| Publisher crash | 564 | 52 | 33 to 37 |

Slicing alone left three causes that no step count sees:

- **glibc's fast bins.** `mxfast=0` alone took the split from 634 to 71 ms, and the subscriber's crash from 228 to 4.
  The relay now calls `mallopt`, which is the project's only `unsafe`. jemalloc has no such pauses, but copies a table
  that grows: 24 ms for the first listing. The table used an mmap threshold of 1 MiB, below which growing tables left
  holes in the heap: 66 B for each route and neighbour, against 61 B with the final 256 KiB.
- **Resizing a hash table**, 10 to 30 ms. The first fix split a table into 256 shards at 7,000 entries. The tables of 24
  origins then reached that size in the same call, so a table now splits one shard at a time.
- **Queued cursors that write nothing**, because they are parked or blocked. The batch size did not bound them.

The simulator ran all slices in one instant, so nothing ever came between two. With `small-slices` time passes between
them. A review with that and two model tests found eight bugs, among them coverage that lapsed when demand widened
during a sliced narrow, and a drain that finished before a closing publisher's tracks were retained.
