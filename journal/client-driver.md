# The client library's driver

## Problem

Three state machines need the same dialling, timers and reconnects. The replayer runs thousands of
subscribers in one process, so a connection must be small and a frame must cost no lock or wake-up. An
application that stops polling must not lose its session.

## Options

- The application drives the socket inside `receive_event`. It needs no lock, but heartbeats stop with
  the application. Not built.
- A task owns the state machine, with a channel in each direction. Each frame is a message, a written
  payload is copied twice, and `create_track` has to wait for a reply. Not built.
- Chosen: a task and the application share the state machine behind one mutex, with no I/O under it.
  Calls are synchronous. Events cross in batches of 32 KiB, and a write wakes the task only if it makes
  output due or moves the deadline. Sessions on a thread share their buffers.

A batch is small because the relay closes a session whose read count stops. Handing over the whole
1 MiB queue would pause a slow reader's socket for many seconds at a time.

A write error does not close the session. A relay that refuses a client closes the connection, and the
reason is still in the receive buffer; without it the client would reconnect and be refused forever.

## Measurements

[The cost of a viewer](client-cost.md) has later figures.

All are from a shared machine with about twice as many runnable threads as cores.

- A subscriber takes 10 KiB in plaintext and 19 KiB with TLS.
- An idle one costs 0.11 ms of CPU a second, for heartbeats. The first connection benchmark opened
  10,000 on one thread and timed out: that is about what one core can keep alive.
- SIMD base64 cut the median user CPU time of `pub --json` from 2.26 to 1.85 s for two million 200 B
  frames, and from 0.96 to 0.66 s for 40,000 frames of 12.5 KB. For `sub --json` it went from 1.77 to
  1.44 s and from 0.63 to 0.48 s. The guess that throughput would follow was wrong: wall time stayed
  within noise. The kernel takes about half of the CPU time, led by thread wake-ups and page faults.
- A TLS connection first took 8.4 ms, mostly in P-384, which two libraries chose by default. P-256
  certificates gave 5.4 ms. Listing X25519 first changed nothing, because a rustls server ranks the
  offered groups by its own rule. Not offering P-384 gave 1.3 ms.
- An edit's cost grows with the client's interest set, from 0.3 ms of CPU at 1,000 prefixes to 1.4 ms at
  10,000. `add_prefix` copies and compares the set, and `EditApplied` carries another copy. Viewers have a
  few prefixes, so the simple interface stayed.
- About 40% of the CPU time of `ls` with 300,000 tracks is path comparison in ordered maps.
