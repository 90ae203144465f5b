# Ingest in batches, and in two phases

## Problem

A relay took 0.6 to 0.9 µs to store a small frame. Each chunk was decoded three times and its alias resolved twice, and each record went through the general insertion,
with a search, a re-evaluation of its eviction tier and float arithmetic. It also changed `head_seq`, `known_end`, `join` and the segment list, which responders read.

## Design

`engine/input` decodes up to 32 chunks once. `Requester::resolve_chunks` finds their tracks and prefetches one level of pointers at a time. The chunks that continue a live
stream then take two phases (`store/append.rs`):

1. With `&Requester` and `&TrackStore`, the records are appended to the shared segments. New segments are linked, and wait in a list.
2. `commit_append`, with `&mut`, updates the track's fields and adopts those segments. Counters, samples and the fan-out follow.

Today the commit follows each batch. It can be delayed by any number of batches, from any sessions: only the session that last supplied a track may append to it.
Repairs, duplicates, a first record and an end record take the old path.

The alternative was to make `head_seq`, `known_end` and `join` atomic. Responders would then see them change between two reads, and the simulator cannot reproduce that.
With a commit they see a consistent, older track, and a log that may be longer. The simulator can produce that by delaying commits.

## Measured

A publisher, an origin, a transit relay and a subscriber ran in one thread in virtual time, with 12,000 tracks of 30 frames/s and 200 B. The figure is thread CPU time in
the transit relay's `handle_input`, with one reader, in ns a frame. The two builds of a row ran side by side, three times, on a busy 32-core Intel machine.

| Change | Before | After |
|---|---|---|
| Shared segments, prefetch instructions and the short path | 616, 693, 687 | 354, 436, 357 |
| (The ring of `pulled-records.md`, and other changes in between) | 354, 436, 357 | 403, 467, 435 |
| A direct-mapped cache of aliases | 403, 467, 435 | 394, 451, 389 |
| Segments from a pool (`cache-memory.md`) | 423, 445, 364 | 410, 407, 332 |
| Prefetching the ring ahead of its writes | 410, 407, 332 | 307, 345, 281 |

The last build gave 372, 333 and 280 in those runs, so the aim of 300 ns is met only in the best one. In the same runs an origin went from 634 to 722 ns to 305 to 413,
a subscriber from 1,032 to 1,236 to 787 to 1,017, and `write_frame` from 963 to 1,058 to 712 to 859.

## Wrong guesses

- The alias lookup was 29% of the samples of the input loop, but its cache gains only 2 to 11%. The first load of a stage collects the samples for misses that then move to
  the next stage. Huge pages gained 19% in one pair of runs, so page walks limit how far the misses overlap.
- The hottest instruction was a load from the stack. It spanned two stores, so it waited for every earlier store, including those to the cold ring.
- Storing a whole batch before a subscriber delivers any of it failed 2 of 216 cases of `backup_replaces_a_stall_during_an_outage_of_the_only_relay`. Source selection observes
  each delivery, so a subscriber appends one chunk at a time. A chunk of several records may have the same effect; that was not examined.

## The sweep

It visits every track once a second, and spent most of that on the first load of each log. It now prefetches, skips expiry for a track with only an open group, and measures an
idle track's rate every 16 s. An idle track among 300,000 went from 587 to 212 ns a second (one pair of runs). With the pool, a running track went from about 1.7 to 0.65 µs.

It is still a scan of the table, 0.06 cores at 300,000 tracks. `sweep_track` polls the state of sessions and upstreams (pending routes, lagging links, awaited tails), and each
of those needs an event before idle tracks can leave the sweep.

## With workers

The first phase runs on the session's worker, which also copies the chunk for `RecentChunks`, and the core commits at the start of each exclusive section ([worker-responders.md](worker-responders.md)).
A live stream stops at `known_end`, so no cursor passes the commit. A publisher's chunks still reach the stall detector one by one at the commit, for about 30 ns a frame.
