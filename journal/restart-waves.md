# What a join waits for in restart waves

T18 had no violation with 1,400 viewers, but a black-screen p99 of 115 to 590 ms against a target of 100. With 2,500 it collapsed.
**A move now requests its running tracks first, and paces the sparse ones by the upstream's markers** (R7). That ends the collapse, but **the target is still missed**: five of six runs took 147 to 193 ms. [The command](where-the-time-goes.md#restart-waves-t18) is unchanged.

## Diagnosis

The slowest joins had their marker in 2 ms, and then waited 300 to 550 ms, about as long as a relay is down. The first guess was a wait for a path or a dial. It was wrong:
with free computation, the simulator's p99 is at most 8 ms in every second.

**The joins waited for the surviving hub to list the failover.** Each of the 12 recorders has 10,000 routes, so the crash of a region's first hub moves about 130,000 to its partner.
That one is idle and cold, because it costs twice as much. Without the recorders, `de8f1d83` had a p99 of 30 ms with 1,400 viewers and 168 with 2,500, and no violation.
The recorders' tracks have 0.04 to 2 frames a second, so most of that work was for routes with no record to send.

## The roofline of a moved route

A profile of the surviving hub at `de8f1d83`, in a mesh of 60 relays on a busy machine, has about 520 ms for 140,000 routes. That is 3.7 µs each, records included.

| Part | Share |
|---|--:|
| Resume cursors: decoding, the table, passing them on | 16% |
| System calls and TLS | 14% |
| Ingest of records | 10% |
| Growing the tables of cursors and readers | 10% |
| Selecting and writing each route's first record | 7% |
| The announcements from upstream | 7% |
| Scheduling and listing the tracks | 6% |
| Encoding `ANNOUNCE` | 3% |

The rest is spread over functions of under 2% each. In the benchmark, where a prefix has 5 routes, about 45% is for the prefix and not for its routes.
A route needs a cursor, a reader entry and a few bytes each way, which is about 0.2 µs by estimate. No single change comes near that:

| Design | What it would save | |
|---|---|---|
| Packed runs of (epoch, seq) and (epoch, alias), with no path | About 9% for `RESUME`, and under 10% for `ANNOUNCE` and its bytes, by that profile | Not built. It needs a negotiated message, and a requester that can restore a track which it has freed meanwhile. |
| Resuming by prefix | At most the first row | Not built. Each track has its own `seq`, and the hub's cursors remain. |
| A standby that holds the routes without records | The listing | Not built. Every edit would cost twice, at all times. |
| Small tables grow by half, and not by one entry; paths without `calloc` | A few percent each, by that profile. Runs on a busy machine varied by more. | Kept |

The earlier conclusion, that no order of the work reaches 100 ms, was wrong. The work that joins and running tracks need is a sixth of the whole, by estimate.
The earlier attempts had reordered one queue, whereas the bulk filled every socket and backlog on the path. It has to wait where it starts.

## Pacing

| Step | Evidence |
|---|---|
| 1. An origin whose tracks are all sparse stays without an upstream until its turn (`b3422f2d`, replaced by the next commit) | A viewer of one camera made the whole origin move at once. With 60 origins that was about 25 of them at a recorder's edge, by estimate. |
| 2. By prefix: the edit omits it, and a timer marks it as changed again | On a hub that had half of a core, the second of the crash still had a p99 of 819 ms, because the rate was fixed. |
| 3. Not while the upstream's marker is 10 ms late, and for every move, not only after a crash | Below |
| 4. Not while a listing is incomplete, in the first 300 ms | Below |

The simulator replayed one crash in the full-size trace of seed 71, with hubs and cores at half of their modelled cost. It counted the viewers' joins of the 99 most popular matches:

| | Joins over 100 ms | Over 200 ms | Slowest, ms | Delivery p99 in the two seconds, ms | Interruptions |
|---|--:|--:|--:|---|--:|
| A fixed rate | 1,412 | 635 | 721 | 700, 127 | 0 |
| With the markers | 1,046 | 314 | 697 | 700, 450 | 0 |
| With the first 300 ms too | 356 | 101 | 261 | 692, 773 | 11 |
| The same with markers of 4 ms | 356 | 101 | 261 | 692, 778 | 11 |
| The first 600 ms instead | 356 | 101 | 261 | 707, 1,060 | 2,229 |

A track that is pending for a second is reported as interrupted, so the spread then went from 750 to 600 ms. The joins that remain slow arrive within 150 ms of the crash.

`SYNCED` would be a better clock than the marker, since it covers the whole path. But a requester cannot tell a distant origin from a slow hub, and a window of 256 routes would take 10 s across an ocean. So it applies only at the start.
An earlier window of resume cursors (`5ea15b5`) gained little, because it had no lower rate and no exception for running tracks.

**The cost is the delay of sparse tracks**: up to 0.9 s behind a healthy upstream, and 1.5 s behind a late one, if more than 256 move. A track counts as sparse by its mean rate, so one that has just become busy waits too.
In the `control_plane` example, whose tracks all are sparse, the last frame after a core's crash arrives in 613 to 689 ms instead of 386.

Two other changes have no measurement of their own:

- A link's edits and resume cursors were limited to a fifth of its bytes whenever any record was queued, which at a busy hub is always. The limit now needs a batch that has left records unsent.
- Returns in 36 batches instead of 8 were tried and undone. A mesh of 10,000 relays then failed its check for an instant without an edit in flight, and the pacer already spreads each batch.

The limit of three periods in one retention is a precaution. The test of hubs that crash in turn passes without it.

Earlier, every other slice of a session was given to one of its 32 newest listings, and resume cursors lost their paths in the table. Both remain.

## T18 at full size

On quiet 32-core EPYC virtual machines, a fresh one for each commit, so these are no alternating ratios. Worker threads changed between the commits as well.

| Commit | Viewers | Seeds | Black screen p99, ms | Violations |
|---|---|---|---|---|
| `de8f1d83` | 1,400 | 81, 82 | 590, 147 | 0, 0 |
| | 2,500 | 71, 82 | 12,059, 1,540 | Over 56,000, over 1,300 |
| Step 3, on `37cabbb5` | 1,400 | 81, 82 | 113, 96 | 0, 0 |
| | 2,500 | 71, 82 | 623, 401 | 0, 0 |
| The same with `threads = 1` | 1,400 | 81, 82 | 100, 76 | 0, 0 |
| | 2,500 | 71, 82 | 1,868, 1,245 | 2,947, 1,459 |
| Step 4, at `66593358` | 1,400 | 91, three times | 156, 152, 60, with 8, 10 and 0.2% stolen | 0, 0, 0 |
| | 1,400 | 92, three times | 147, 156, 193, with 0.2, 4 and 0.8% stolen | 0, 0, 0 |
| | 2,500 | 91, 92, 71 | 786, 258, 524, with 3, 0.3 and 0.8% stolen | 7, 0, 0 |

Before the last series, 24 GiB of the machine's memory had been touched once. The second of the first hub's crash still has a p99 of 350 to 560 ms, so step 4 shows less gain there than in the simulator.
The seven violations are `silent_stall`, and the two that the report lists are of a recorder's sparse tracks, after the crashes of both hubs of its region. The pacer may have contributed to them.

In seed 92, the second hub crashes 1.2 s after the first. The first period then ended 0.3 s later, and released every sparse route at once. `caf47cca` starts a new period in that case, and does not delay a track that has already missed a record.
With such a pair of crashes, the simulator's joins over 100 ms fell from 1,053 to 621, and those over 200 ms from 290 to 124. The two builds also differ by others' changes. **`caf47cca` has no run at full size.**

## A moved route (T4)

`cargo bench -p trackmesh-proto --bench hub -- relays=1 failover=1 edits=0 fps=3`, alternating on the same machine:

| | µs for each route |
|---|---|
| `de8f1d83` | 2.25, 2.41, 2.99, 2.21, 2.73 |
| `66593358` | 2.22, 2.22, 2.18, 2.50, 2.11 |

**The 2 µs is missed**, and the gain of the medians, 8%, is within the old range. Input takes 0.77 µs and output 1.34. Packed resume cursors would about close the gap.

## What remains

- **The running tracks.** About 22,000 of their routes move at once, by estimate, to a hub that must also carry their records. The second of a crash still has a p99 of several hundred ms.
  A slice serves one listing, so the cache misses of small listings do not overlap. That is the next thing to change.
- **One thread cannot carry 2,500 viewers through a crash.** Most of its violations are `silent_stall`: no frame and no notice for 3 s, in the seconds with load moves. The simulator had no late notice with one crash in that trace, so the cause is unknown.
- A prefix of over 1,024 tracks is not paced, and neither is a first request for sparse tracks.
