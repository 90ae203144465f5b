# Scheduling the exclusive sections

[worker-responders.md](worker-responders.md) divides a relay into a core and workers, and [worker-threads.md](worker-threads.md) has their first driver. This entry replaces that driver's schedule, its moves and its start rule.
The aim was that workers never make a relay slower than one thread. **It holds for a saturated relay. Below saturation, workers still cost 6 to 13% more CPU and some delay** ([results](#results)).

## Problem

Workers [collapsed a mesh on hosts that lose CPU time](full-size-runs.md#results-at-5ce9af0b), and only a start rule with two branches avoided that. They also slowed cold joins, failovers and reconnects.
The guess was that too much work runs in sections. The measurement showed a wrong order of that work instead: in a storm of cold joins, an edge with workers answered the median edit within 8 ms, while its upstream's frames waited for 3 s.

| Cause | Effect |
|---|---|
| A section handled every request of the workers, and then one budget of timers. The upstream's announcements were one of those timers. | New edits took the time in which earlier ones would have completed. |
| The core's timers wait until every thread has read its sockets. | One late worker stopped all input that was left to the core. In the collapse, 36,000 of 39,000 timeouts were edges whose input their hub had not acknowledged. |
| Workers always got as long as the last section had taken. | The core had at most half of the time, even while they waited for a processor core. |
| Workers blocked in the lock. | It could pass to a thread that was not running. |
| A request for the lock gave up after 0.5 ms, and a worker's listing takes 1 to 2 ms a step. | In a failover, most sections were 10 ms late. |
| A move took a step for each cursor, in one section. | Starting workers on a hub took about 1 s of sections, in an overload. |
| A section staged output for every urgent link, each with its own work budget. | Its length had no bound, and routing messages did not coalesce. |

The first row was measured, and the second comes from the logs of the collapse. The others were found by reading, or by the simulator's bound on one call.

## Design

The time for which workers hold the lock is work that one thread would have to do too, and it would be preempted as often. So a lock that is never idle while there is work cannot make a relay slower, apart from the cost of handing work over.

| Rule | |
|---|---|
| Complete before admitting | A section decodes waiting input for 1 ms, or for twice as long as the requests took. A worker with 96 requests takes no more input, which then waits in the kernel. |
| Only judgements wait for a late thread | Input and the timers that continue work do not. A worker that sleeps with unread input counts as late. |
| Nobody waits for a thread that is not running | With a backlog, the next section starts once no worker is active, and after at most half the length of the last. Before it, the protocol thread runs a round of each worker whose thread has not woken, and leaves the writes to that thread. |
| No worker blocks in the lock | It spins, and then sleeps in its poll until the section ends. |
| A busy core waits for long steps | A holder counts as preempted after 3 ms, in place of 0.8. The core is busy while input and timers take 0.75 ms in its mean section. |
| Staging is bounded | 128 sessions, 16 KiB or one work budget for each section. A session that waits has its route changes blocked. |
| A move copies first | The core lists a session's index entries, and later their changes. The target's thread indexes them while the source still serves the session. One section then exchanges the owners, and the source removes its entries. |

### Options

| Option | Result |
|---|---|
| Sending records before their commit, with a feed of atomics | Not built. On a hub with 16,000 viewers, the commit took 3.7% of the time, about 100 ns a chunk, and all sections 9%. With 15 to 30% stolen, joins that need no section were about as late as frames: a stalled thread has an eighth of the viewers, which sets any p99. |
| The router beside the workers | Not built. A `ROUTING` message must take effect before the route changes that follow it, so each would stop its link's input until a section. It would shorten the opening flood only. |
| Decoding announcements on workers | Not built. The profile of a cold join is searches of B-trees that workers also read, and decoding is under 3% of it. |
| A move that flips first, and indexes later | Not built. The core's iterators would miss the session's cursors, or it would have to finish the indexing itself. |
| A limit on the size of a session that may move | Not built. A hub's large links would stay in the sections for good. |

### Wrong guesses

- **"Stolen time should end spinning, as a wait for a core does."** In the one pair of runs with a third of the CPU stolen, the hub then used 4.2 cores against 6.3, and sent 3.1 M frames/s against 8.8. A virtual core that halts must wait for its host again. The rule was removed before it reached `main`.
- **"One long section shows a busy core."** The sweep and a preemption also cause those. With busy loops, the hub seemed to collapse earlier, on a machine too noisy to be sure. The rule now uses a mean.
- **"A worker that sleeps has read its input."** That was true only while workers blocked in the lock.
- **"Once workers cannot collapse a relay, one start rule serves all."** With 60% busy and 50% running, nearly every hub of the league night started workers in the opening flood, and kept them, since waiting for a core counts as busy. The mesh held, but was slower than on one thread.
  Since `c1562e71`, a relay that batches or only routes stays on one thread for longer. That has not run at full size.

## Results

**Workers against one thread**, at `46aac12d`: `threads = 1` and the default ran alternately, three times each, on a quiet 32-core EPYC machine. The first three loads ran side by side on separate cores.

| Load | | One thread | Default |
|---|---|---|---|
| 14,000 cold joins a second on a 2-core edge, for 10 s | Joins with a frame, in thousands | 25, 85, 67 | **103, 117, 126** |
| | Delivery p99 of a viewer with no edit, ms | 810, 750, 470 | 350, 200, 430 |
| 60 relays with 12 recorders and 5 restart waves, on 15 cores | Black screen p99; worst second, ms | 51, 46, 40; 201, 233, 193 | 50, 60, 63; 172, 172, 172 |
| | Relay CPU, s | 75, 70, 70 | 82, 77, 77 |
| 24 relays with 2 hub crashes, on 10 cores of which real-time loops take 25% in bursts of 12 ms | Black screen p99; worst second, ms | 123, 109, 113; 180, 168, 184 | 184, 139, 111; 242, 254, 217 |
| | Relay CPU, s | 40, 37, 37 | 45, 41, 41 |
| 14,900 clients resume on a restarted 2-core edge | p99, s | 4.8, 4.2, 3.9 | 5.2, 4.9, 4.5 |

No replay had a violation, and no client that resumed had a loss.

**The first step by itself** (`be0bb994`, before one rule of spinning was removed, against its parent), three alternating runs on that kind of machine while the hypervisor took 20 to 33% of it:

| | Before | After |
|---|---|---|
| Joins with a frame, of 200,000 cold ones in 10 s, in thousands | 5, 5, 3 | 27, 26, 41 |
| Delivery p99 of a viewer with no edit, s | 9.4, 3.3, 8.6 | 0.8, 0.3, 0.3 |
| 14,900 clients resume, p99, s | 7.3, 7.3, 7.2 | 5.7, 5.5, 6.3 |

Three replays in those runs were sized beyond the machine, and collapsed in every configuration, also on one thread. Those with the new schedule mostly had more gaps.

**The later steps** have only single runs on a busy machine. In the restart waves, the longer wait for a worker's step, with the changes that landed beside it, gave a black-screen p99 of 121 ms against 442.
The gains of the sliced move and of bounded staging were not timed; the simulator bounds their calls.

**A hub with busy loops on 30% of its 5 cores**, `de8f1d83` against `46aac12d`, in three alternating runs on a busy machine. The later build also has other changes to the hub, so this is not the schedule's gain by itself.

| Viewers | | `de8f1d83` | `46aac12d` |
|--:|---|---|---|
| 12,000 | Black screen p99; delivery p99, ms | 116, 46, 111; 217, 76, 177 | 19, 31, 25; 26, 34, 28 |
| 18,000 | | 103, 276, 405; 543, 1,792, 2,041 | 70, 69, 71; 64, 90, 73 |

**On 250 hosts** at `d726be91`, which lacks bounded staging, `origins` had no violation with workers in one run (p99 319 ms, worst second 401, 5,133 s of CPU), and 58 in the first run on cold hosts (369, 655). With `threads = 1` it had none (295, 344, 4,822).

## Scenarios with workers

Of the scripted tests that had failed with `SIM_WORKERS=2`, 15 still did at `de8f1d83`. Three more failed later, with other schedules or as new tests.

| Tests | Cause | |
|---|---|---|
| `late_epochs` | A worker tested whether a track lacked records when it read the feed, not when the track changed. They then overtook the announcement of its end, and a backup started 8 frames late with no notice. | Fixed |
| `batching` | Only the thread that had decoded an edit knew its short `max_lag`. | Fixed |
| Two of `edge_filters` | A hub kept sending the origin that had named an earlier partition. | Fixed |
| Two of `isolation` | Moves and staging were not sliced, and the simulator counted all threads' calls as one. | Both fixed |
| `control_bytes` | A worker's first cursor allocated a list for every track. | Fixed. The test also pins its sessions. |
| `memory` | Each thread has a list of 32 B for each track that it serves. | The test allows that with workers, as T10 does. |
| `overload_collapses`, `cpu_failover` | Hundreds of random moves a second each cost a write. | The bounds on throughput apply with pinned sessions, and all others to both. |
| `load_shared_hubs`, `load_recovery`, `load_routing`, `client_splits` | One to four cases of one test each miss a threshold of R9. | **Still fail** |
| `client_recovery`, `hidden_stalls`, `load_stability`, `two_origins` | One case each, at a threshold | They pass now, with no known fix. |

Workers shift the phases of the heartbeats. All simulated relays otherwise start at time 0 and tick together, and **`edges_settle_on_two_hubs_whose_uplinks_each_carry_55_percent` depends on that**.
With no worker, and 7 ms between the links of two edges, 48 of 48 cases fail, with up to 49 moves after 20 s. The other three were not tested that way.

At `46aac12d`, 91 cases of the promise check passed with two threads, and 203 mesh tests with three. One slow test of `pub` passed separately with two. The case on busy cores and the gateway's tests were left out.
At `e4a14097`, 2 of seeds 500,000 to 502,999 failed with two workers, and both also fail without.

| Seed | Finding |
|---|---|
| 20128 | Its shrunk scenario fails with 1 of 40 schedules, both with workers and without. The seed itself now passes. |
| 104676 | The subscriber stops reading while the answer to its `SEEK`, which was sent on time, is on its way. The seed now passes, and so do 40 schedules of its shrunk form. |
| 115973 | Still fails. Nobody reads the track for 270 ms, and the 256 KiB caches of its origin and its publisher both evict a part of the open group. That happens in 32 of 40 schedules with workers, and 10 without. |

## What still stands in the way

- **Sections and workers alternate.** In the storm of cold joins, sections take 45 to 50% of the time, so more cores can at most double the rate. Going further needs demand and routes that workers do not read, or replicas of them.
- **A relay that is not saturated gains nothing from workers**, and pays for their wake-ups and for a section's interval at each hop of a cold join. The start rule cannot foresee whether a burst will saturate it.
- **A storm of handshakes saturates both cores of a small edge**, so a worker only adds CPU time there.
- A stalled holder of the lock still delays every thread's new records, and the feed is still read in one step.
