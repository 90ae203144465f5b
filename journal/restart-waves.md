# What a join waits for in restart waves

T18 has no violation, but its black-screen p99 is 115 to 344 ms against a target of 100. The slowest joins have their marker in 2 ms, and then wait 300 to 550 ms, about as long as a relay is down.
**The target is still missed.** [The command](where-the-time-goes.md#restart-waves-t18) is unchanged.

## Diagnosis

The first guess was a wait for a path or a dial. It was wrong. The simulator's `replay` example now times joins, and with free computation a 60-relay trace with eight waves has a p99 of at most 8 ms in every second.
With hubs and cores charged, the same kind of trace has the real shape. The likeness to the downtime is a coincidence.

**The joins wait for the surviving hub to list the failover.** Each of the 12 recorders has 10,000 routes, so the crash of a region's first hub moves about 130,000 to its partner.
That one is idle and cold, because it costs twice as much. At 3 µs a route the move takes about 400 ms of CPU, beside the 45% of a core that the traffic needs. An average over the waves hides it.

[Join timing](join-timing.md) on a quiet 32-core machine at `9fcb2f0`, a rebased form of `d63764f`, gave these mean waits of the slowest 1%, in ms:

| Seed | Hub, answer | First frame | Core, answer or none | Hub, reading the edit | Hub, reading the answer | Newest group |
|---|--:|--:|--:|--:|--:|--:|
| 71 | 104 | 116 | 67 | 41 | 31 | 22 |
| 72 | 110 | 141 | 76 | 38 | 32 | 45 |
| 73 | 164 | 43 | 27 | 36 | 25 | 43 |

No stage dominates. Some joins wait inside one session, behind its own recorder. A join of a camera that another viewer's failover has already requested waits for that listing, wherever it is in the queue.

The report's "longest stall" of 25 s was the frame interval of the sparsest tracks, at 0.04 frames/s. An interruption counted from the last frame, and now counts from at most 1 s before the next is due. The same seeds then gave 1.1 to 2.2 s.

## What was tried

| Change | Result | |
|---|---|---|
| Cheaper resume cursors: a hash table without paths, no search for a denial, one pass to parse a path | A moved route takes 1.94 to 2.38 µs against 2.24 to 4.42, in five alternating runs on a busy machine; the best runs differ by 13%. T4 allows 2. | Kept |
| Every other slice of a session serves one of its 32 newest listings, and `RESUME` is charged a quarter of a message | 48 real relays with 12 recorders on 8 busy cores, alternating: p99 147, 62 and 42 ms against 76, 328 and 94. In the simulator, the first part alone cut the joins over 100 ms from 914 to 869. | Kept |
| A window of 256 resume cursors for each ms of round trip, with frequent tracks first (`5ea15b5`) | Simulated joins over 100 ms: 616 to 510 in one trace, 276 to 278 in another | Removed |
| One failover slice in each iteration of the driver, for all sessions | The driver already limits its output phase to 1 ms, so by estimate a round falls only from 20 to 12 ms | Not built |

## T18 at full size

One run for each seed and commit, not alternating. The second commit also has worker threads and another flush policy, and lost more CPU to the hypervisor, so **these runs show no gain**.

| Viewers | Commit | Stolen | Black screen p99, ms | Violations |
|---|---|---|---|---|
| 1,400 | `ee658b8` | 1, 1, 1% | 164, 311, 205 | 0, 0, 0 |
| | `9fcb2f0` | 3, 4, 1% | 311, 344, 242 | 0, 0, 0 |
| 2,500 | `ee658b8` | 1, 3, 0% | 13,369, 1,212, 287 | 167,645, 3, 0 |
| | `9fcb2f0` | 10, 5, 6% | 6,947, 754, 1,180 | 42,298, 0, 13 |

With 2,500 viewers, seed 71 at `9fcb2f0` is seconds behind before the first wave. The first hub's threads then run half of the time, and wait for a core for a third. The other violations are of P4, and were not diagnosed.

## Next

The limit is the hub's total work, so no order of that work reaches 100 ms. Two designs would reduce it:

1. **List a moved prefix without naming each track twice.** A recorder's 10,000 routes cost a `RESUME` and an `ANNOUNCE` each, at both ends. Epochs identify tracks, so both could be packed runs of (epoch, seq) and (epoch, alias), with no path.
2. **Move sparse tracks later**, at a rate that leaves the hub idle time. The window above did not, because a marker is written before its listing. It has to wait for `SYNCED`, and then needs a rule for long paths, and must finish within the 1.5 s of E7.

A backup hub that held the routes without their records would avoid the cold half of the work, for a second copy of every edit.
