# Transport

## Problem

A relay's cost is mostly writes, and its latency is mostly bytes that wait ahead of a marker or a first
frame. A bare sender moves 10 million 200-byte frames per core-second over TCP with TLS, and 1.4 million
over QUIC, so each neighbour has one TCP connection with TLS 1.3. [packet-loss.md](packet-loss.md)
covers what that costs under loss, and [flush-policy.md](flush-policy.md) when to write.

Figures are from a 32-core EPYC VM that ran other jobs, unless marked quiet.

## System calls and buffers

- A batch is one `write` of all its TLS records, and a read is one `read` into the thread's buffer. A short
  read is not followed by another. [tls-records.md](tls-records.md) revisits aws-lc-rs, larger batches and
  rustls's unbuffered API, which the table below rejects.
- Output is built only when the socket has accepted the previous batch, and `TCP_NOTSENT_LOWAT` is
  16 KiB. A 64 KiB batch would still delay a marker by 0.5 s at 1 Mbit/s, so a batch that blocks for over
  20 ms quarters the next one, down to 4 KiB.
- A closing connection moves to the main thread, which writes `CLOSE` and reads until the peer closes.
  Closing with unread input sends a reset, which can destroy the reason.

## Tried

| Change | Result by itself | Kept |
|---|---|---|
| 256 KiB batches, not 64 KiB | Quiet, medians of three: load D 0.247 against 0.208 µs per frame, and 11.5 against 13.2 M frames/s on 4 cores. A gain was expected; the copies probably no longer fit in the cache. | no |
| aws-lc-rs, not ring | AES-128-GCM on 16 KiB: 0.97 against 2.04 µs. On 256 B: 153 against 111 ns. Encryption is 11 to 15% of load D, so the gain would be about 7%. Its first random number takes 62 to 85 ms, in each of 2,000 processes. | no |
| rustls's unbuffered API | Not built. The allocation and copy that it could save take 0.2 to 0.3 µs of the 12 µs that a 16 KiB record costs. | no |
| mimalloc | Load D 0.35–0.39 against 0.26–0.33 µs per frame. Idle private memory 6.5 against 0.74 MiB, above the 6 MiB target. | no |
| Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | Load D 0.20–0.30 against 0.26–0.33 µs, with the same idle memory. Page faults are 20% of load D while the cache grows. It must be set before the process starts. | left to the operator |
| Only X25519 and P-256 key exchange | Connecting takes 1.1 ms, not 5.0. | yes |
| 1 MiB initial receive window | See below. | yes |

Load D remains at 0.21 µs per frame against 0.135 for the bare TLS sender (quiet, `2d0d96c`).

## Key exchange

The profile of a restarting hub was led by P-384 arithmetic, which rustls's ring provider lists first.
Moving X25519 to the front was wrong: the server ranks the groups itself, so it still chose P-384, now
after a `HelloRetryRequest`. P-384 had to be removed from the list.

## Receive window

Across 20 hosts at 88 ms round trip, a cold join's p99 was 176 ms above the round trip. A join of up to
750 KB waited for the 64 KiB initial window to grow. With a 2 MiB default in `net.ipv4.tcp_rmem` it was
74 ms. `SO_RCVBUF` would turn autotuning off, so the relay raises `SO_RCVLOWAT`, which enlarges the buffer,
and lowers it again. That gives the peer a 1 MiB window if it is done before `listen` or `connect`, and
changes nothing afterwards. Older kernels also clamp the window at that point, which would cap a link at
2 MiB in flight, so `TCP_WINDOW_CLAMP` is cleared too.

## Pending handshakes

A plain cap on pending handshakes lets stalled connections lock clients out. Evicting the oldest would
drop real clients when 2,000 reconnect at once. Instead, the handshake timeout falls from 5 s to 500 ms
while the cap or the descriptor limit is reached, and new connections wait in the listen backlog.
[reconnection-storms.md](reconnection-storms.md) narrows that rule.
