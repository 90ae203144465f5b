# Responders on workers

This entry is about the division of the state machine. [worker-threads.md](worker-threads.md) has the lock, the threads and the capacities that they reach.

## Problem

I/O threads owned sockets and TLS, but one thread ran every responder. At 10,000 viewers behind 400 sessions, the responders took about three quarters of the state machine's time (`benches/hub.rs`).
On 8 cores that thread was saturated, and six cores were idle.

## Design

A worker is a second `Engine`, with its own `Context`, sessions and `FanOutShard`. It runs only while the relay's lock is shared, and reads the core. For an exclusive section, the driver moves two pointers for each worker into the core.
The core then has every session, and its 37 sites that read or change responders stay synchronous. `docs/architecture.md` lists who does what. The division has no `unsafe` code and no lock of its own, apart from the appender's mutex.

Four rules made it small:

1. **The core can do anything for any session.** A worker has only the frequent cases, and leaves the rest in order. A new message type goes to the core without any further code.
2. **The core uses its own `Context` for all sessions.** Urgent sessions, liveness checks and responders' timers are passed to their workers afterwards, so no call site selects a context.
3. **A session's stream is a sequence of ordinary batches, built by either side.** The core stages one with the same function, so windows, shares and `CLOCK`s count it as sent. Route changes wait while `ROUTING` or `GRANT` may be unstaged.
4. **A worker reads the feed before anything else, and a section starts with the workers' appends and requests.** Each side therefore sees a state that one thread could have reached.

### Options

| Option | Result |
|---|---|
| Commands for each change of a responder, and replicas of the routes | Not built. Its model served as many viewers (29,000 and 50,000, against 42,000 twice), and 37 sites would have become messages. |
| Subscribers' sessions first, and links later with a split byte stream | Not needed: with rules 1 and 3, a link is no special case. |
| Demand counted once for each worker | Not built. A client's changes wait in its own queue, so the last holder's removal could precede the first holder's addition, and each move would change the counts. |
| **Exact counts, which workers change atomically while they stay above zero** | A worker can then also allow `SYNCED` itself, which saves a second write for each edit. |
| Prefetching the input before the section, and appending in it | No gain ([worker-threads.md](worker-threads.md)) |
| **Appending on the worker, and committing in the section** | A worker defers a link's control messages, and continues with the chunks of other aliases. Otherwise the core would get the rest of each input after the first marker. |
| Sending records before their commit | Not built. A cursor that is not steady would need a second notification. |
| Reindexing a moved session outside the section | Not built. The core's iterators would miss its cursors meanwhile, and the worker's step would delay the next section as long. |

## What each change gains

`trackmesh-hub-bench --hub-cores 5 --viewers 10000`, with 375,000 frames/s in and 5.6 million out. One build had a switch for each change, and the four variants ran alternately, three times, on a busy 32-core Intel machine.
Other processes took much of its CPU, so the delays of those runs mean nothing. The figure is the share of the time in exclusive sections.

| | Exclusive |
|---|---|
| All changes | 0.07, 0.07, 0.10 |
| Without appends on workers: each chunk is deferred to the core | 0.26, 0.22, 0.23 |
| Without shared counts: each edit is a request | 0.13, 0.15, 0.15 |
| Without the list of lagging sessions: expiry asks every cursor | 0.12, 0.11, 0.11 |

Not measured by themselves: route changes through the feed, the bypass of deferred messages, and the prefetches of a move. That benchmark has no failover and no upstream link.
The commit fell from 3.0% of the hub's samples to under 1.8% when its prefetches were batched (one profile each).

## Wrong guesses

- **"A prefetch between two commits hides their misses."** Indexing the store loads the slab's tag, on the track's third cache line, and 56% of the loop's samples waited for that load. Only a short loop over a batch overlaps them.
- **"A request is still true when the core gets it."** A worker found a record missing that another had already appended. The core committed it, and then fetched it again (seed 3714, with two workers).
- **"A link's delay can reach the core with the next section."** The chunks after a `CLOCK` then had the delay before it, and a hub that kept stalling was left after 9 s in place of 5.
- **"Then a `CLOCK` can always overtake deferred messages."** It reset the delay before the core dated a deferred end record, and a subscriber skipped a tail of 15 frames with no notice. We first blamed the subscriber, because the logged
  route messages were equal; the log omits `join_age`. A `CLOCK` now overtakes only while the delay is zero before and after it. One ends every batch of a busy link, so it cannot always be a barrier.
- **"Eviction cannot reach the records that a worker has not yet read from the feed."** A steady cursor that is not queued counted as caught up, so a tiny cache evicted each record at its commit, and a viewer had a needless gap.
  It showed in one of 20,000 seeds, 115973. Eviction now loads a worker's cursors. Of 12 schedules of the shrunk scenario, 3 passed before, 11 afterwards, and 8 without workers.

## Seeds

Of seeds 100,000 to 119,999 with `--workers 2`, 8 failed. Six of those also fail without workers, and one was the eviction above, whose caches of 256 KiB also cause such gaps without workers; it still fails. In seed 104676, a subscriber that reads nothing skips an epoch when its `SEEK` times out.
Seed 20128 has 7 duplicate frames after a pause between two origins, only with workers. The causes of these two were not found.

## Scenarios with workers

[section-schedule.md](section-schedule.md#scenarios-with-workers) has the causes that were found later.
With `SIM_WORKERS=2`, one in 16 sections moves a random session, which is far more often than in a real relay. In the last runs, 5 of 674 short scenarios and 12 of 115 long ones then failed. None is in CI in that form.

| Tests | Why |
|---|---|
| Two of `edge_filters` | By reading: staged routing messages coalesce only within a section, so an edge also learns an earlier partition's origin. |
| `memory`, `control_bytes`, two of `isolation` | Not examined. Each worker has its own column of 32 B for each track, and a move is one call. A route took 462 B, against 400. |
| `overload_collapses`, `hidden_stalls`, `load_recovery`, `load_shared_hubs`, `publisher_splits` | They passed in one run without the random moves. Why a move disturbs them was not found. |
| Two of `client_recovery`, `client_splits`, `load_stability`, `two_origins` | One or two cases each, at a threshold. Not examined. |
| `load_routing` | It also failed without workers at that commit. |

## Limits and next steps

- **A failover is still mostly serial.** The core stores every announcement and repair, and expands each new prefix. In a replay of 24 relays whose hubs crash, its time went to input (30%), commits (17%), the sweep (16%, half of it
  `measure_arrivals`), attaching and detaching (10%) and requests (7%). Repairs could be appended by workers, and rates measured by them.
- **A move takes a step for each cursor, in one section.** A session with 300,000 routes would stop all threads for tens of milliseconds.
- **The feed is read in one step**, which a long pause of the worker makes long.
- `read_feed` takes about 30 ns for each delivered frame. The fields of a responder that it changes are spread over several cache lines.
