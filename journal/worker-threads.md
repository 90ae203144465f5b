# Running the workers on threads

[worker-responders.md](worker-responders.md) divides the state machine into a core and workers. This entry is about their driver: the lock, the schedule of the exclusive sections, and the balance of the sessions.
[section-schedule.md](section-schedule.md) has since replaced its requests, moves and start rule.

## Problem

With I/O threads that only encrypted and wrote ([threads.md](threads.md)), a hub on 8 cores served about 4,000 viewers. Its protocol thread was saturated, and six cores were idle.

## Design

| Part | Rule |
|---|---|
| Shard | The sockets of one endpoint, the core or a worker. A step reads sockets, holds the lock for input, timers and up to 128 KiB of output, and then writes. One piece of code serves both kinds of endpoint. |
| Lock | `parking_lot::RwLock`, with a count of requests that workers test after each input and each batch. Both sides spin first. There is no `unsafe` code: a section reaches the workers through `Mutex::get_mut`. |
| Request | It gives up after 0.5 ms, and is not made while a worker's step has lasted 0.8 ms. After 10 ms it blocks. |
| Sections | One each 0.5 ms for each thread, or 40 times the mean wait, and at least one each 4 ms, or 20 ms while the workers are saturated. With a backlog they may take half of the time. |
| Wake-ups | A section wakes each worker that has new records or commands, once. A worker wakes the core at most once between two sections. |
| Suppliers | A session whose input exceeds twice its output goes to a worker of its own on the protocol thread, which runs before that thread's other worker. |
| Threads | [When they start](#when-workers-start) depends on the kind of load. They double above a mean load of 72%, and a saturated thread starts 8 at once. |
| Moves | The source's thread moves a session in a section of its own, between two rounds. The socket follows in the target's queue, so nothing is in transit that could be overtaken. |

**New records are visible only after their commit.** A preempted worker therefore delays everyone's new frames for as long as it is off its core, while joins and queued output continue. Publishing before the commit would
remove that, but needs a feed and a ring without a lock, and responders that can be ahead of their track. With busy loops on 30% of each core, delivery p99 was 25 ms at 14,000 viewers, so it was not built.

## The path to it

All runs are `trackmesh-hub-bench` with small frames on 8 cores of a quiet 32-core EPYC machine (Zen 3), with steps of 2 s. **Each row is one run**, and later rows include other changes to the responders. "Exclusive" is the share of
the time in sections, plus that of waiting for them.

| Driver | Viewers | Black screen / delivery p99, ms | Exclusive | |
|---|--:|---|---|---|
| Ingest in the sections, 256 KiB each; one worker, then one more at a time | 20,000 | over 5,000 | 0.33 + 0.11 | Never recovered from its start |
| Sections as long as the input needs; 8 threads at once; moves above an imbalance of 0.04 to 0.2 | 20,000 | 14 / 19 in one run, 98 / 319 in another | 0.32 and 0.44 | |
| Appends under the shared lock | 17,000 | 52 / 54 | 0.22 + 0.04 | |
| Moves paced, and planned from loads of 500 ms; a section each 1 to 4 ms | 30,000 | 18 / 22 | 0.16 + 0.02 | Fails at 36,000 |
| A section each 4 ms | 36,000 | 10 / 18 | 0.18 + 0.01 | Fails at 43,000 |

### Wrong guesses

- **"Moves are cheap, so balance often."** A hub's session has thousands of cursors, and its move stops all threads for 2 to 3 ms. The pause unbalanced the loads, which caused more moves: up to 25% of the time.
  A run had two stable states, with and without moves. Moves that are not urgent now get 3% of the time, and a crowd is spread before its sessions have cursors.
- **"A saturated thread shows its imbalance as load."** Workers with 282 and 55 sessions both had a load of 1. The time for one pass through the output queue now counts as further load.
- **"One section can take one round's input."** Sections became rare when steps were long, so ingest fell seconds behind while the workers were busy.
- **"A step over 100 µs means preemption."** A ranked batch took 400 µs, so the core skipped nearly every request.
- **Prefetching the input's cache lines before the section** was meant to shorten it without a second phase. The exclusive share was 0.34 with and without it at 10,000 viewers. It is not in the history of `main`.
- **"The core's timers need not wait for the workers."** Under overload, publishers' input waited behind viewers' edits. The profile of the protocol thread then showed every track being announced again, as for a stalled
  source, and the timers took 100 to 200 ms at a time. Hence the suppliers' own worker, and the barrier across threads.

### Spinning

| Busy loops on 30% of each core | 7,000 viewers | 14,000 | 20,000 |
|---|---|---|---|
| A worker spins for 1.5 ms | 15 / 35 | 17 / 27 | 373 / 1,425 |
| **For 50 µs, if it waits for a core for over 10% of the time** | 11 / 24 | 13 / 25 | 57 / 123 |

### Writing during a section

Encryption and system calls are about 40% of a worker's time and need no lock. A worker with further output therefore keeps four calls' output unwritten, and writes it when a section starts. In overload that lowered
the blocked time from 1.6 to 1.1 cores, in one pair of runs. Below capacity the pair showed no gain.

## Results

`a244c1b` and the driver of `bee2cfce` ran alternately, three times each, on that machine with under 1% stolen. Each run was a rising series of loads, with `--warm-up 11s --duration 2s`, and for small frames `--ramp 2s`.
The figure is the highest load that passed, so the steps of 11 to 20% round both down. The driver used at most 8.5 of its 24 cores.

| 8 cores, subscriber sessions | `a244c1b` | Workers | Ratio of the medians | Worst pair |
|---|---|---|--:|--:|
| Small frames | 2,400, 2,800, 2,000 | 35,000, 40,000, 40,000 | 16.7 | 14.3 |
| Video | 7,300 (the last step), 5,000, 5,700 | 10,500, 13,500, 12,000 | 2.1 | 1.4 or less |

- Earlier searches gave `a244c1b` 3,000 viewers with small frames. Against that, the ratio is 13.
- **Lower steps failed in some of the new runs,** after the first viewers had all arrived within 1 or 2 s: 20,000 and 30,000 in the first run, and 8,000 with video in the first two.
- With relays as neighbours, 40,000 passed in one run at `33fbcb78`, with 6.7 cores. It was the last step.
- At 40,000 viewers a frame costs 405 to 436 ns. Sections take 14 to 18% of the time, mostly for commits, and block 0.7 to 1 core. The bare prototype serves 125,000.

**Why searches vary.** A hub that is behind spends more on each frame, so near capacity it has two stable states. A step that adds many viewers within a second can leave it in the slow one, at a load that passes
when it is reached gradually, and a search never goes above a failure. The runs above show that directly; that it also explains the factor of 1.7 of the single thread is an inference. `--ramp` slows the arrivals.

**Overload is not solved.** At 50,000 viewers, 1.25 times the capacity, the hub sent 13.7 to 15.8 M frames/s against 17. At 65,000 it fell from 8.1 to 2.7 M within 10 s. Edits and joins keep their share of each round,
and `examine_records`, `estimate_wait` and `write_overdue` took a quarter of the time. Four times the capacity was not run.

With 5 to 8% stolen and 25,000 viewers, the benchmark twice reported a join below the track's cursor, which needs an ingest that is seconds late. The suppliers had presumably been moved to saturated workers, which
no longer happens. That fix was not tested with stolen time.

## When workers start

| Rule | Result |
|---|---|
| 60% busy, 50% running, 10% in output | The figures above. But on 250 hosts that lose CPU time, hubs started workers for bursts of routing, which runs only in sections. `origins` collapsed once, and on other hosts had 1,159 violations, against none with `threads = 1`. |
| 80% running, and an estimated 0.2 cores of records sent (`33fbcb78`) | It counts work done, and an overload lowers that. With busy loops no worker ever started, and 7,000 viewers collapsed. The cup final's worst second was 1,147 ms, against 258 to 737 with the first rule. One run each. |

The number of subscribers tells the two kinds of relay apart, so from `7b458668` a relay with 100 or more has the first rule, and any other the second, which [ran at full size](full-size-runs.md#results-at-da10e211). A hub of links that is overloaded on a contended host may then stay on one thread.
A better signal would be the records that wait for the CPU. The real fix is that routing and failovers stop needing the workers to pause.
