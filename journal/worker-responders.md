# Responders on worker threads: the plan

Not built. I/O threads own sockets and TLS, but one thread still runs every responder. At 10,000 viewers behind 400 sessions, the responders take about
three quarters of the state machine's time (`benches/hub.rs`), and most of that is joins, whose cost is cache misses in per-session state. More cores are the only large gain left.

The layout: the **core** ingests and routes. Each **worker** owns some sessions' responders, reads `InboundState` under a shared lock, and sends its requests in batches.

## What exists

| Part | State |
|---|---|
| `FanOut` | Self-contained: responders, the prefix index, the reader index and cursor expiry. It can be instantiated once per worker. |
| `relay/core_requests.rs` | A session's input, output and expiry take `&mut FanOut`, `&mut Context` and `&InboundState`. Their six effects on relay-wide state are `CoreRequest`s, which the forwarder handles at once. |
| `NewRecords` | A plain `Copy` summary of a chunk, which can cross threads. |
| `RecentChunks` | A steady cursor sends small records [without reading the store](pulled-records.md). |
| `LogReader`, `Appender` | Segments can be read during an append, and an in-order chunk is appended through `&TrackStore`. No responder uses `LogReader` yet. |

## Steps

Each can land alone, on one thread, under the simulator.

1. **Defer the requests.** Drain `FanOut::requests` from a timer that is due at once, at a point drawn from the seed. One race is new: a neighbour's listing can run before its demand exists,
   and then finds a track `Gone` that would have been `Pending`. A client's listing already can. `SYNCED` is safe, because it waits for `allow_synced`, which answers `AddInterest`.
   `examine_listing` reads `has_listing`; move that test to the receiver of the answer. A closed slot stays reserved until its last request is handled.
2. **Queue the other direction** as `WorkerCommand`s, in one FIFO for each worker. These are the calls that change a responder from outside:

   | Command | Replaces |
   |---|---|
   | `Records(TrackId, NewRecords)` | `offer_records` |
   | `RouteChanged(TrackId)`, `WakeCursors(TrackId)` | `schedule_route_changes` and `wake_cursors`. The worker reads the availability itself, but a stall that is undone before it looks must stay visible (`switched_routes`), so the command carries the state. |
   | `AllowSynced(ListingKey, scopes)`, `RetryAnnouncements` | `allow_synced`, `retry_deferred_announcements` |
   | `Overdue(TrackId, origin, delay)` | The loop in `report_overdue` |
   | `SetPolicy`, `RestrictInterest`, `ReconcileDenial`, `Close` | `peers.rs`, `denials.rs`, `close.rs` |

   The FIFO keeps today's order: a track's records precede its withdrawal, and a route change precedes `AllowSynced`. A `TrackId` must not be reused before every worker has passed the commands that name it.
3. **Several `FanOut`s, run inline.** Give each its own `Context` (timers, flush queues, statistics, budget). A `FanOutSet` keeps today's read-only methods (`iter_readers`, `iter_covering_slots`, `Index<Slot>`, `Readers`)
   by chaining them, so the other readers of responders stay synchronous: confirmations, drains, recalls, queries, the balancer and eviction. They must first drain the commands, or a confirmation could pass a cursor that is not yet queued.
   Count demand once for each worker: `AddInterest` is still needed for each listing, but only the first and last holder of a prefix in `FanOut::interest` need change the demand.
4. **Share the ring.** Make a full `RecentChunks` block an `Arc`, or use the append-only buffer of `cache/buffer.rs`, and send the blocks with the commands. A worker then scans `Records` in order, and needs no lock to queue or send a steady cursor's small records.
   Large records need the log: keep one `LogReader` for each track and worker, in `ReaderList`. One for each cursor would pin a segment for each stalled session, and make all workers write one reference count.
5. **Threads.** The worker is the I/O thread that owns the socket. It holds the shared lock for an edit, a listing slice or a turn of `serve_cursor`, and yields it between them.
   The core appends under the shared lock, and takes the exclusive one, with a timeout, to commit appends and to change routes. A log can then be ahead of `head_seq`, so send `Records` after the commit.

## The hard part

A session has a requester too, and both directions share one byte stream and one `Session`. For a subscriber the requester is idle, so **move subscriber sessions first**: their whole `Session` can live on the worker,
and only `HELLO`, tokens and queries go to the core. For a link, the worker must split the input: `EDIT`, `FETCH`, `RESUME` and `PAUSE` are its own, and the rest goes to the core in order.
The core's output (`ROUTING`, `GRANT`, edits, fetches) then travels as encoded bytes in the command FIFO, which keeps it ahead of the route changes that depend on it.

Failovers hold the exclusive lock for `refresh_track` on every track, and were never modelled. Measure T18 as soon as threads run.
