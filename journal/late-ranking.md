# A session that waits for the CPU ranks in rounds

[Rings of cursors](late-rounds.md) have since replaced this design.

## Problem

At 9% above its capacity, a hub sent 62 to 75% of that capacity. From 500 ms of lag, a session ranked its cursors. Fair queueing serves a small track as soon as it has one frame,
so each frame paid for six changes of trees and for a cold log. `cargo bench -p trackmesh-proto --bench hub -- output_mb=600` reproduces it: output took 650 ns a frame, against 70 to 80 for a hub that keeps up.

## Options

| Option | Output, ns a frame | Result |
|---|--:|---|
| Rank each cursor when it is queued | 654, 648 | The collapse |
| Never rank while short of CPU | | Not built. Priorities and `OVERDUE` would be lost. |
| Rank every cursor once in 250 ms | About 240, estimated | Not built |
| Rounds of 250 ms, in which a cursor that is not late goes first, without a rank | 152, 158; 138, 140 | Unfair, by reasoning: the cursors that happen to be live keep all they need, and the others reach `max_lag` even at 1.5 times the capacity. |
| **The same, but only within the cursor's fair share** | 172, 165 | Chosen |

The first pair of the fourth row ran beside the first row, and its second pair beside the last.

## The design

While its thread is short of CPU and its link has no delay, a session ranks only a cursor that has missed a whole round, or that lags by 500 ms. Until one has, the ring of recent chunks stays in use.
Afterwards, the others get one turn in each round, in order and prefetched, so a turn has at least 250 ms of records. Turns are not cut at 2 KiB.

Fair queueing forgets the finish tag of a flow that has emptied its queue. The tag of one round's records follows from the track's rate, though, so no state is needed: a cursor goes without a rank if virtual time advanced by
that much in the last round. Otherwise it is ranked that far ahead. `estimate_lag` is no longer on this path.

**The cost** is that a track with priority is up to 0.5 s late in an overload of the CPU, where it was under 0.1 s late (simulated). A full link ranks as before.

## Results

A real hub on one core with 4,500 viewers, which is above its capacity, sent 1.68 million frames a second before and 2.43 million with the fourth row and [fewer searches](join-searches.md). That is one run each, on a busy machine.
In two more alternating pairs there, `7183802b` sent 1.45 and 1.73 million with a delivery p99 of over 5 s, and a build with the chosen design 2.79 and 2.76 million with 124 and 130 ms. That build also had the new driver and flush policy.

The simulator now charges 2 µs for a ranked turn. In `overload_collapses`, a hub is 90 to 93% loaded with 13,200 frames a second:

| Offered | Before | After |
|---|---|---|
| 1.5 times that | Gaps. Half of the rate once it has fallen behind. | 14,600 or 16,200 a second, for equal or unequal tracks; no gap |
| 4 times | Not recovered after 10 s | 14,100 or 20,500; recovered |

**A session that is behind still costs more for each frame**, about twice. It makes up for some of that with fewer and larger writes. The rest is reading logs that have left the CPU cache, and `OVERDUE` (6% of the hub).
Edits are not limited either, so the share of the CPU that is left for frames falls as viewers are added.

**With worker threads, T16 is still missed.** On 8 cores of a quiet machine, a hub that passed 25,000 viewers with 11.9 million frames a second sent 1.6 million to 100,000 viewers. In a second run, the first 25,000 arrived
within a second, and it did not recover: it sent 5.7 million, and 4.6 million to 60,000. At 100,000, the scan for `OVERDUE` took about 12% of the CPU, records for cursors that had had no turn 6%, and waiting for the lock 13%.
Most of the rest was edits and joins, whose tracks were left again before they were served.

The scan now skips parked cursors and prefetches in batches, and a starved cursor is not loaded for each record. That took 6 to 7% off `hub viewers=25000 output_mb=300`, on four cores that both builds shared; the real hub was not run again.
The cause that remains is that shares are in bytes and budgets: one batch may spend a millisecond on routes and notices, and a tenth of that on frames. Dividing a saturated thread's *time*, and answering several edits of a session with one listing, are the next steps.

With video, a 1-core hub that was offered 19.2 Gbit/s for 10 s sent 10 to 13, lost nothing, and recovered in 8 s at 15 Gbit/s (one run).

## The other charged scenarios

| Scenario | With its defect restored |
|---|---|
| A pause during a storm of cold joins | If each marker releases every listing, 3,400 joins are replaced before their answer, against 1,400. The bound of 2,500 was set from those two runs. |
| A break that exceeds the caches, with a charged origin | It passes without the amortised eviction, which only the uncharged case's count of visits detects. The collapse's last cause was in the driver. |

A first version of the hub's scenario added sessions in place of tracks. It measured their heartbeats, and the simulator's rule of one read for each socket and iteration, which starves a lone publisher.
