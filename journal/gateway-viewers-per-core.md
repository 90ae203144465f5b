# Viewers per core at the gateway

The target was twice moq-relay's viewers of 3 Mbit/s for each core. The gateway had 1.1 to 1.25 times, and I had written that more would need another MoQ sender. That was half right.

## Where the time went

At `a244c1b` a delivered frame of 12.5 KB took 100 µs on WebTransport and 70 µs on WebSocket. The kernel had 10% and 24% of that, and no function over 5%.
The flat profile hid one cause: for each frame the MoQ library polls the viewer's whole session, including its accept loops, its control streams and its bandwidth estimate, through an adapter that boxes each operation and copies each write.

| Option | Result |
|---|---|
| A native poll adapter without copies | Not built. It leaves the polls of the session, and the generic `Buf` interface cannot take back a partial write. |
| Serve subscriptions without the library | Not built. Where a subscription starts depends on `poll_start`, which the library does not export, and about 80 cases rely on it. |
| Let the library open a group's stream, and write its frames in a task of our own | Chosen. The library's write of the header stays pending until that task ends, so it still selects, ranks and cancels groups. |
| One thread and one UDP socket for each core | Chosen. One endpoint task received every acknowledgement. `moq_sock`'s group refuses the same port on two addresses, so the steering rule is ours. |
| A one-thread work-stealing runtime for each worker, whose LIFO slot runs QUIC's driver while the connection is in the CPU cache | No gain: 0.382 against 0.368 cores on WebTransport, and 0.224 against 0.204 on WebSocket (medians). It was one line, so no commit keeps it. |

Cores for the load, in three alternating runs on a quiet 32-core machine:

| Load | moq-relay | `a244c1b` | Now |
|---|---|---|---|
| 200 viewers, WebTransport | 0.81, 0.66, 1.00 | 0.60, 0.59, 0.67 | 0.36, 0.41, 0.37 |
| 200 viewers, WebSocket | 0.55, 0.53, 0.60 | 0.38, 0.38, 0.46 | 0.20, 0.21, 0.19 |
| 80 with audio, WebTransport | 0.68, 0.62, 0.79 | 0.59, 0.54, 0.66 | 0.52, 0.63, 0.52 |
| 80 with audio, WebSocket | 0.48, 0.49, 0.70 | 0.51, 0.45, 0.52 | 0.32, 0.36, 0.33 |
| 1,500 on 8 cores, WebTransport | 6.6 to 6.9, with 13 to 24% lost | | 3.83, 3.84, 3.78 |
| 2,000 on 8 cores, WebSocket | 6.46, 6.55, 6.46 | | 1.96, 2.22, 2.26 |

On WebTransport the ratio to moq-relay was 2.3, 1.6 and 2.7, so one run in three missed the target. I did not time the workers apart from the sender. On one core, where workers cannot matter, the first
version took 0.33 cores against 0.48 on WebTransport, and 0.18 against 0.32 on WebSocket (one run of 150 viewers, on a busy machine).

## What stood in the way then

[A later entry](gateway-feeds.md) removes the cost of audio, and has the present figures.

- **QUIC.** A frame is one `sendmsg` of 9 packets and 1.3 received packets, so system calls are at their minimum. noq has 40% of the profile, the kernel 17%, AES 9%, tokio 9%, and the MoQ library still 14%.
  It looks like cache misses on a connection's state, but the machine has no hardware counters. A viewer costs 1.4 times as much on 8 cores as on one; I did not find out why.
- **Audio.** A group takes about 90 µs on WebTransport and 60 µs on WebSocket, because the library's session is polled at its start and at its acknowledgement. With 50 groups a second the ratio is only 1.3 and 1.5.
  The next step is to let the library resolve only the start of a subscription, and then follow the track in our own task, with one task for all of its groups.
- **Real paths.** BBR limits one send to 1 ms of its pacing rate, so below 116 Mbit/s a frame takes several. Loopback hides that. A controller that raises `send_quantum` to 10 packets is untried.
- **moq-transport** viewers are still served by the library alone.

## Slow viewers

The library applies no max age to a group whose write is blocked. With a send window of 256 KiB to 2 MiB, old groups filled the window and the newest could not pass them, which moq-relay's 10 MB only postpones.
The group's task now resets it after the viewer's max age, and shares the cached payload, so the window can be 16 MiB at no cost. The gateway reads a subscription's updates for that.
Twenty stock WebSocket viewers on links of a third of their rate now take 119 MiB in all, where they took 250 MiB, and a 16 Mbit/s viewer at 150 ms beside 2,100 idle sessions gets 600 of 600 frames, where it got 119 (one run each).
I did not measure the delay of the web player behind a slow link again.
I rejected a priority gate in front of QMux's queue: a stream that waits for its own flow control would block the others.

## Listings

A cursor of the library copies every route, which cost a viewer 25 MiB beside 20,000 broadcasts. Viewers with the same root and grant now share one cursor, one log of changes and one encoded snapshot.
The first viewer now costs about 40 MiB, and each further one 0.3 MiB (from one run each of 14 and 42 viewers). A listing that the gateway's directory fed, without a cursor, would remove the first figure.
One log for the whole gateway would have woken every viewer at every change, whatever its grant.

## A regression

`restarted_track_does_not_interrupt_its_siblings` failed in 12 of 48 loaded runs. The first guess was that workers merged a retraction with the next announcement. The logs showed no retraction at all: the gateway retracted only when a
viewer requested the aborted track again. By the library's source, it does that only if the track had delivered something, and an aborted group no longer counts. My task resets the group before the library reports the track's abort.
The gateway now treats a new epoch as such a request, and 0 of 144 runs fail.

That fix broke case 567, which CI does not run. The library's own repeated request now arrived after the restart instead of causing it, so it was served, and continued after the old epoch's groups.
Requests for a restarted track are now refused until its broadcast is announced again.
