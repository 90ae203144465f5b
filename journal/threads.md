# Dividing a relay's work between threads

## Problem

A 400-neighbour hub needs several cores. 2,000 small relays on one machine need few threads and few
wake-ups. There is one copy of the protocol logic, so `RelayCore` runs on one thread at a time, and only TLS
and system calls can run in parallel.

The workloads:

- **D**, **1 core** and **4 cores**: `peers/run.sh d cores --systems trackmesh`. The last two have 64
  subscribers.
- **Hub**: `bench generate restart-cascade --duration 10s`, replayed. It is match-night traffic through
  two 400-neighbour hubs, each of which is killed once. Percentiles include both failures.

"Quiet" is an otherwise idle 32-core EPYC VM. "Busy" is the same kind of machine with other jobs at
a load average of 50 to 130, where two equal runs differ by a factor of five or more.

## Sharded sockets against one queue

**Sharded** (last present in `dfcf16e`, removed in `2d0d96c`): each thread has its own epoll and a fixed
share of the sockets. A thread starts for every 16 sessions. Threads pass each other writable sessions
through mailboxes.

**One queue** (`2d0d96c`): one epoll, and any thread serves any session. One thread works until 32
transfers are done or waiting, which pays for waking another.

Quiet, three alternating runs, median and range. No run had a violation or a loss.

| | Sharded | One queue |
|---|---|---|
| D, µs per frame | 0.205 (0.196–0.208) | 0.208 (0.188–0.217) |
| 1 core, M frames/s | 6.5 (6.0–6.8) | 6.5 (5.5–7.0) |
| 4 cores, M frames/s | 13.9 (13.8–14.2) | 13.2 (12.1–14.5) |
| Hub, black screen p99, ms | 229 (221–233) | **129** (106–160) |
| Hub, delivery p50, ms | 51 (49–53) | **31** (29–37) |
| Hub, delivery p99, ms | 336 (311–344) | **164** (152–201) |
| Hub, CPU of the busiest relay, s | 14.4 | 13.7 |
| Hub, CPU of all 401 relays, s | 88 | 98 |

Throughput ties. One queue nearly halves the tail that the main job is judged by, for 11% more CPU over
the mesh, so it was kept. On the 40-relay match night, where no relay is saturated, one run of each gave a
black-screen p99 of 10.5 and 11.0 ms, and 30.1 and 29.4 s of CPU.

An idle relay has two threads and 0.74 MiB of private memory. With one link it wakes 6 times a second.

## Settings of the one-queue design, each by itself

From the same quiet runs, medians.

| Change | 4 cores, M frames/s | Black screen p50 / p99, ms | Busiest relay's CPU, s |
|---|---|---|---|
| None | 13.2 | 34 / 129 | 13.7 |
| No spinning before sleeping on the lock | 11.7 | 42 / 135 | 10.9 |
| A thread never parks because others wait for the lock | 16.1 | 34 / 115 | 16.6 |
| Wake a thread after 8 transfers, not 32 | 15.0 | 34 / 139 | 13.4 |

Parking on contention is a real trade-off: it costs 18% of the 4-core throughput, and saves 17% of a
hub's CPU at about the same black-screen time. It was kept because the hub is the main job, and because
without it a lock-bound relay can spin on every core of its machine.

## Later changes

These were measured only on the busy machine, so their sizes are uncertain.

**More turns for a session with a backlog (`4f0a65b`).** Equal turns were a wrong guess. A hub read 68 KiB
from its upstream link for every 400 writes, so after the other hub died that link fell seconds behind
while cores were idle. Sessions whose turn left work undone now share one turn in eight, and sockets are
polled every 32 tasks. Black-screen p99 was 2.5 to 5.0 s in four runs without the extra turns, all with
violations. With them it was 0.75 to 5.9 s in six runs, three of them without a violation.

**Several transfers for each lock acquisition (`7f02682`).** On 4 cores the threads spent 24% of their time
waiting for the lock, while one `handle_input` held it for 220 µs. A thread now takes up to eight
transfers, and refills only when the lock is free. 4 cores: 7.6 (5.0–9.2) against 7.3 (4.4–7.8) M
frames/s, which is within the noise. One quiet run afterwards gave 13.3, so no gain has been shown.

**An unfair mutex.** `parking_lot` hands its lock to a sleeping waiter about every 0.5 ms, and the relay
stops until that thread gets a core. In four pairs of simultaneous hub runs, `std::sync::Mutex` delivered
4 to 11% more frames, with a delivery p99 that was 12 to 33% lower.

## One protocol thread

The shared queue (last present in `91cbfee`) let any thread take the lock. A hub with 400 neighbours and
2,000 viewers fell seconds behind on loopback while using 1.4 cores, which ruled out the network as the only
limit. Timing the calls showed `handle_input` at 520 to 600 ms a second with eight threads, and 330 to 400 ms
with `threads = 1` at nearly the same input. The state machine is bound by cache misses, and every change of
thread moved its memory to another core.

Now one thread runs the state machine and passes transfers to workers through two lock-free queues. It runs
them itself when the workers are behind or asleep. Quiet, three alternating runs, median and range:

| | Shared lock | One protocol thread |
|---|---|---|
| Hub, black screen p99, ms | 52 (45–53) | **25** (13–41) |
| Hub, delivery p99, ms | 80 (80–80) | **50** (50–54) |
| 1 core, M frames/s | 5.7 (5.6–6.1) | 6.7 (6.4–6.9) |
| 4 cores, M frames/s | 16.4 (15.1–16.9) | 15.7 (14.8–17.2) |
| 200 relays, CPU of all, s | 99 (99–107) | 110 (110–111) |

We expected 4 cores to gain most, since nothing queues for a lock any more. They tie. The extra CPU came
from waking several workers for one flush; a wake-up now needs 750 µs of work for each running thread.

With that, and with prefetching in the send queues, on `match-night --relays 401 --regions 1 --tracks 60000
--origins 80 --subscribers 1200 --publish-rate 10000000` and a 16 ms flush:

| | `91cbfee` | `145a2f6` |
|---|---|---|
| Black screen p99, ms | 74 (66–74) | **38** (34–39) |
| Stall when the other hub is killed, ms | 366 (353–369) | **249** (239–254) |
| CPU of the hub, s | 43.6 | 40.1 |
| 200 relays, CPU of all, s | 94 (91–94) | 97 (93–98) |

The prefetching had no gain by itself that we could tell from the noise.

With that design, each 64 KiB batch took 15 µs in `poll_output` and 50 µs to encrypt and write. The protocol thread still polled every socket, and ran
transfers whenever the workers were behind: 20% of a hub's serial time, and 44% in the kernel on 250 contended hosts. It is last present in `2191c318`.

## Workers that own sockets

Each thread now has a *shard*: its own epoll, and the sockets, TLS state and unsent bytes of some sessions. The protocol thread's shard has all of them at light load,
and none under heavy load. The first sharded design lost on its p99, so this one differs in four ways.

| Then | Now |
|---|---|
| A thread for every 16 sessions | No worker until the protocol thread is 60% busy, then one for each 0.6 cores of socket work. They are released 2 s after the load. |
| Fixed shares | Every 25 ms the shards report their busy time, and up to 1,024 sessions move from the busiest to the least busy. Busy time includes waiting for a core, so a preempted worker sheds sessions. If no worker can be added, the protocol thread takes a share. |
| Threads took turns on the state machine | They exchange batches of messages: `Write` and `Input` with their bytes, and a few commands. |
| One queue order | Relay links and publishers, links with a backlog, replies to input and viewers with a backlog each have one turn in eight, besides their turn by arrival. |

**Channels are short on purpose.** One holds 8 batches of 32 writes, or 4 batches of input. Any further backlog stays where it can be reordered, and where waiting makes it
cheaper: output is built from state at the last moment, and input accumulates in the kernel into one read. A session has one batch in flight, or two on a fast link.

**A wake-up is a system call only if the other thread sleeps,** and there is at most one for each batch. Nothing spins.

**A move is three messages.** `Remove` goes to the old shard, `Removed` returns the socket behind all of its earlier events, and `Insert` goes to the new one. The session gets no command
meanwhile, so no byte can overtake another, and no state is ever shared. A close uses the same path. A test moves every session of a random shard before each round.

**Timers wait for input.** The old queue ran timers behind the readable sockets, so that a stalled process blamed no peer. The load report doubles as a barrier: a shard answers it
after one turn of each socket that was readable, and timers run only within 100 ms of the last complete barrier.

`trackmesh-hub-bench` with small frames on a quiet 32-core EPYC machine, three alternating runs, before the pull of live records:

| | One queue, `2191c318` | Shards |
|---|--:|--:|
| 1,500 viewers on 4 cores: the protocol thread, cores | 0.91, 0.88, 0.91 | 0.76, 0.81, 0.91 |
| All threads, ns per frame | 1,274, 1,222, 1,283 | 1,400, 1,554, 1,599 |
| Black screen p99, ms | 38, 10, 28 | 9, 12, 69 |
| 400 viewers on 1 core, ns per frame | 2,966, 3,007, 3,263 | 2,845, 3,157, 3,145 |
| 1,200 video viewers on 1 core: black screen p99, ms | 39, 181, 48 | 6, 10, 8 |

A saturated protocol thread now spends 2% of its time in the kernel. The price is a fifth more CPU in all near capacity: a worker wakes for each small input and batch, and a thread with time to spare
flushes more often.

**Video was bound by the copy.** The protocol thread copied every cached byte into a batch, which limited a hub to about 3 GB/s. A run of 2 KiB or more now goes to the worker as a reference to its
segment (`SharedRuns`), and the worker assembles the batch. With 11,000 video viewers on 8 cores, who ask for about 6.9 GB/s, in three runs whose stolen CPU time fell from much to none:

| | GB/s | µs per frame |
|---|--:|--:|
| The protocol thread copies | 1.3, 1.5, 2.5 | 37.9, 35.5, 24.6 |
| **Workers copy** | 2.8, 4.0, 7.9 | 29.6, 25.1, 17.4 |
| Workers seal straight from the segment, one record for each run (not kept) | 2.8, 4.0, 7.4 | 27.0, 22.8, 17.2 |

No run met T9's times: the third was still draining the backlog of its start. The protocol thread was still at 0.9 to 1.0 cores. In one profile of an overload, `estimate_lag` and its
look-ups in the log led it. Sealing from the segment saved 1 to 9% with workers, and 0 to 2% on one core. It needs a second write path, and is worth trying again when workers own responders.

Also tried: a worker that sleeps for the rest of 200 µs after each burst, so that nobody need wake it. It changed CPU per frame by −1 to +4%, and was not kept.

**With busy loops on 30% of each of 5 cores** and 1,500 viewers, delivery p99 was 3,452, 71 and 57 ms, against 5,000, 2,962 and 161 ms at `a244c1b`, and black-screen p99 was 2,776, 75 and 46 ms against 5,000, 2,620 and 101.
Those are the same three runs, and the newer build also has the pull of live records and the flush budget. Overload was run only with video, above, and before the fix of the moves below.

An idle relay with one link has 1.3 MiB of anonymous memory, against 1.0 at `a244c1b`, and no more threads.

**The state machine is told the workers' load.** The flush budget, admission and the notice of a CPU shortage take the protocol thread's load, or the mean over all permitted workers if that is higher. Its effect under load has not been measured.

### What went wrong

- **Equal turns for shards.** With the protocol thread saturated, each shard got the same output, so all had the same load and the balancer saw nothing, although one had most of the sessions.
  Black-screen p99 was 5 s in an overload in which the old design had 0.27 s. Every second turn now goes to the longest queue, which makes the imbalance visible as load.
- **Two threads on one core.** On a host whose other cores ran builds at the lowest priority, a 2-core edge used exactly 1.0 cores: without an idle core, Linux runs a woken thread on its waker's.
  The old workers spun, which hid that. A worker that finds itself on the protocol thread's core at a barrier now leaves it, by narrowing its affinity and restoring it. With 8,000 viewers,
  in three alternating runs: 1.6, 1.8 and 1.6 cores with a delivery p99 of 400, 150 and 360 ms, against 1.2, 1.1 and 1.0 cores with 810, 540 and 1,000 ms.
- **Moves that starved sessions.** A move took the first sessions of the hash table, and put them at the end of another queue. Under overload the queue was longer than the time between two opposite moves, so the same sessions never
  had a turn. We blamed the load driver for their timeouts, until their count in two runs, 1,057 and 1,074, matched the 1,024 of a move. A session now moves at most every 2 s, and arrives in the lane of replies.
  The balancer's model test had no queues, and the test of moves had no overload.
- **Opening a session took the protocol thread's lock.** Requests now wait in a queue, links first, and a round opens 16.

This design is last present in `4b2c256c`. Its successor, in which each thread also runs its sessions, is in [worker-threads.md](worker-threads.md).
