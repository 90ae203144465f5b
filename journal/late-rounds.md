# A session that is behind serves its cursors in rounds

## Problem

T16 asks for 95% of a relay's capacity while it is offered 1.5 or 4 times as much. A hub of small frames sent 81 to 93% at 1.25 times, and 60% at twice its capacity.
A frame cost 165 ns in a session that was behind, against 75. [Ranking in rounds](late-ranking.md) still ranked every cursor that lagged by 500 ms: six changes of trees, and a cold log, for one to eight frames.

`trackmesh-hub-bench --overload 1.5,4` now [measures the target](../docs/hub-benchmark.md) itself.

## The design

A session that lags for lack of CPU has a ring of cursors for each priority (`responder/rounds.rs`). A turn has the records that its track publishes in a period, which is the same for the whole ring, so all its tracks lag alike.
The period adapts between 250 ms and 1.25 s, so that a round takes 1.25 s. That is below the silence at which a receiver needs a notice, so a ring that is served needs no `OVERDUE`.
The cursors of a starved ring are reported in the order of their last turns, without a scan. A full link still ranks, because there the order matters more than the CPU.

Two more causes showed once that was done:

- **Edits starved the input of links.** A subscriber's byte costs far more than a publisher's, and both had a fixed share of the turns. At 4 times its capacity, a 1-core hub read its publishers seconds late, and sent 28% of its capacity.
  A link now gets a read for every 256 B from subscribers, and the same run sent 79%.
- **The rest of a joined group had a tenth of the bytes**, in a queue for which no notice is sent. It now joins the rounds.

| Option | Result |
|---|---|
| Rounds of 125 to 750 ms | Fewer frames, in noisy runs |
| Delaying a late session's listings by up to 2 s, so that most joins are left before they cost anything (`c4631587`, removed in `269600b0`) | The benchmark sent 96% in place of 79%. The simulator's real clients gained nothing: after 750 ms they seek and fetch what was skipped. |
| Halving the time for input in a late thread | Up to 1.8 times the frames, but half of them were of tracks that an unread edit had removed. The benchmark now prints that share as `too late`. |
| 3 ms of input in each iteration of a late thread | No gain |

## Results

**T16 is still missed**, by far at 4 times the capacity. These are three alternating runs on a 32-core machine, against `de8f1d83`, with a build that had the last option above and lacked the rule for joined groups.
Three other hubs were measured on that machine at the same time, which was a mistake: read the columns against each other only. The 8-core hub had 40,000 viewers in the step that defines its capacity.

| 8 cores, 1.5 times the frames | `de8f1d83` | Rounds |
|---|--:|--:|
| Frames sent, of the capacity | 62, 77, 65% | 82, 63, 100% |
| Gaps | 40,362; 22,920; 22,654 | 140; 898; 0 |
| Late notices | 927,000; 1,707; 56 | 0; 671; 0 |
| Runs that pass | 0 | 1 |

At 4 times the frames, or 320,000 viewers, it sent 33, 31 and 40%, with about 1.5 million late notices. The driver ended all three runs of `de8f1d83` at a join below its cursor.
A 1-core hub with 22,781 viewers sent 0.83 to 1.12 million frames a second, against 0.47 to 0.69.

The finished change (`6da3cfe9`) ran only on a busy machine, where the step that defines the capacity varies widely. These are three alternating runs with `--hub-cores 1 --viewers 4500`:

| 1 core, 1.5 times the frames | `de8f1d83` | `6da3cfe9` |
|---|--:|--:|
| Million frames a second | 1.44, 2.14, 2.02 | 2.27, 2.46, 2.57 |
| Of those, too late | 1, 1, 1% | 17, 7, 8% |
| Of the run's own capacity | 84, 59, 109% | 136, 105, 91% |
| Gaps | 894, 9, 848 | 0, 0, 0 |
| Late notices | 17,482; 5,769; 931 | 1,986; 0; 0 |
| Normal delay after | 7, 4, over 10 s | 8, 6, 6 s |
| Runs that pass | 0 | 1 |

With video, a 1-core hub that was offered 38.4 Gbit/s for 10 s sent 11 to 12, lost no track, and recovered in 10 s, the limit (one run). Earlier builds of this change took 10 to 16 s, and `de8f1d83` 12 to 16 s.

## What stands in the way

The viewers that request 4 times the frames make 8 times the edits. A profile of one thread then has 31% in edits, 16% in joins and 13% in ingest, so no cost of a late frame can reach 95%.

- Edits need to be cheaper, or refused. Deferring them only sends frames that nobody needs.
- With `--constant-edit-rate`, 16% of the thread notifies sessions of records for cursors that are in a ring already. Fan-out could skip those.
- A turn takes about 1.1 µs for about 10 frames, mostly in cache misses. Longer turns need a later notice, which the promises do not allow.
