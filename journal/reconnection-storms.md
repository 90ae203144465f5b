# Reconnection storms

## Problem

14,900 viewers redialled a restarted edge. On two cores their resume p99 was 6.7 s. On one it was 23 to 33 s, thousands of healthy tracks ended as `lost`, 13,768
handshakes timed out, and the edge's own upstream link closed with `receive_timeout`.

The cryptography is about 3 core-seconds in all, from the times of its operations. The rest was repeated work:

- Handshakes, the dialling of the relay's own links and the admin API shared one thread, and the upstream link shared one queue with every client.
- Each new session took the protocol thread's lock, and had its token verified on that thread: 15% of the process in a profile.
- When the 2,500 handshake permits ran out for 20 ms, every connection older than 500 ms was closed as stalled. In a storm those are real clients, whose key exchange was already paid for.
- A client waits 5 s for TLS, and then only 2 s for `HELLO`. The queue was in the second wait.

## Changes

| Change | Effect |
|---|---|
| Up to 4 handshake threads, from 32 pending handshakes | The main thread stays free for links. They have normal priority: at a lower one, a saturated core would admit the last viewers after their retention. |
| The handshake thread reads `HELLO`, and verifies its token's signature into a cache | The protocol thread finds it there. A cache alone would help only viewers who share a token, and a restart empties it. It holds only "this key signed this token"; expiry, audience and the deny list are checked each time, and a reload starts a new one. |
| The queue is before the key exchange | 16 start at a time, after the handshakes in progress, and none while 64 connections wait for the protocol thread. A client that has closed by its turn costs no cryptography. |
| Running viewers and links first | A round of the protocol thread opens at most 16 sessions, links first. Links have their own lane for reads and writes ([threads.md](threads.md)). |
| Stalled means no permit returned for 250 ms | A storm of real clients returns permits all the time. |
| X25519 from aws-lc-rs | 44 µs, not 90, on each side ([tls-records.md](tls-records.md)). |
| Clients of one process verify a chain once a second | 108 µs less for each. The arguments, the time in seconds included, must equal those of a success, and each handshake's signature is still verified. |
| `somaxconn` in `deploy/sysctl-buffers.conf` | The relay already asks for 65,535, and the kernel grants 4,096 by default. |

## TLS resumption was not built

A resumed TLS 1.3 handshake with forward secrecy still runs X25519, so the relay would save only its signature: 27 µs of an estimated 250, less the sealing and opening of a ticket. Surviving a restart needs a ticket key
on disk or derived from the private key, and the relay writes no file. A resumed client would also skip the certificate of a relay that has since been revoked. The gain is on the client, 108 µs, which matters
only where thousands share a process.

## What went wrong

Our first version lost more than the old code. Three runs on a 32-core EPYC machine, two of them with much stolen CPU, with 14,900 viewers at 25 frames/s:

| | Resume p50, s | p99, s | Tracks lost, and gaps |
|---|---|---|---|
| `a244c1b`, 2 cores | 6.2, 6.5, 3.6 | 11, 10, 6.8 | 0, 0, 0 |
| First version, 2 cores | 2.7, 2.6, 2.7 | 16, 16, 6.7 | 4,051, 2,896, 0 |
| First version, 1 core | 2.5, 3.0, 3.0 | 15, 15, 16 | 8,597, 6,852, 4,994 |

It had two faults, whose shares we did not separate.

- **A throttle for the sake of running viewers** (in `9eb91ebe`, removed by `4113e5bd`). While output waited over 400 ms, only 250 sessions opened each second. A full edge is always in that state, so
  the last thousands came after their retention. Delay for all is better than loss for some.
- **Moves between threads starved about a thousand sessions** (fixed in `8711bda3`; see [threads.md](threads.md)).

## Result

At `8711bda3`, which precedes the flush budget and the slower idle heartbeats, on a shared Xeon machine with no stolen time. The viewers used an earlier client library, without the cheaper handshake. **One run:**

| 2 cores | |
|---|--:|
| Viewers that resumed | 14,900 of 14,900, with no loss and no timeout |
| Resume p50 and p99 | 1.6 and 3.2 s. T20 asks for 3 s. |
| Cores used by the edge, and by the viewers | 1.9 of 2, and 3.5 of 4 |

**One core has not been run since the two fixes,** so T20's "no loss" there is unproven. If it fails, look first at the handshake thread's share of the core: it gets half, and all must resume within the retention of 10 s.

## Next

- The listen queue and the 2,500 permits are served oldest first. Beyond about 5 s of backlog, the newest client is the one most likely to wait for the answer.
- A relay that dials in during a storm of viewers waits in the same queue, because nothing identifies it before its certificate. An ALPN value could, as a hint.
- A session whose client has given up counts toward `max_sessions` until its close is read. Near the descriptor limit, that refused up to 2,800 attempts in a run.
