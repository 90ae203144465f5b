# Reconnection storms

## Problem

14,900 viewers redialled a restarted edge. On two cores their resume p99 was 6.7 s. On one it was 23 to 33 s, thousands of healthy tracks ended as `lost`, 13,768
handshakes timed out, and the edge's own upstream link closed with `receive_timeout`.

The cryptography is 3 core-seconds in all. The rest was repeated work:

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
| Running viewers first | While output waits over 400 ms for its turn, 250 client sessions open each second, which holds back the key exchanges too. Links between relays are exempt, and have their own lane ([threads.md](threads.md)). |
| Stalled means no permit returned for 250 ms | A storm of real clients returns permits all the time. |
| X25519 from aws-lc-rs | 44 µs, not 90, on each side ([tls-records.md](tls-records.md)). |
| Clients of one process verify a chain once a second | 108 µs less for each. The arguments, the time in seconds included, must equal those of a success, and each handshake's signature is still verified. |
| `somaxconn` in `deploy/sysctl-buffers.conf` | The relay already asks for 65,535, and the kernel grants 4,096 by default. |

## TLS resumption was not built

A resumed TLS 1.3 handshake with forward secrecy still runs X25519, so the relay would save only its signature: 27 µs of about 250, less the sealing and opening of a ticket. Surviving a restart needs a ticket key
on disk or derived from the private key, and the relay writes no file. A resumed client would also skip the certificate of a relay that has since been revoked. The gain is on the client, 108 µs, which matters
only where thousands share a process.
