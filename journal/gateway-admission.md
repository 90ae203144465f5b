# Admission and memory at the gateway

1,000 viewers of 3 Mbit/s on 2 cores took gigabytes, and lost most frames. Ranges of three alternating runs of
`gateway_load`:

| | WebTransport | WebSocket |
|---|---|---|
| commit `b10e857` | 68–96% lost, 2.0–5.0 GiB | 56–98% lost, 390–396 MiB |
| moq-relay | 90–99% lost, 1.0–3.5 GiB | no loss, 326–329 MiB |
| now | 224–265 admitted, no loss, 115–126 MiB | 497–517 admitted, no loss, 131–132 MiB |

## Why it grew

I expected a leak of ours, since moq-relay had been seen at 0.6 GiB. On QUIC it grows alike. `moq_tokio` copies every
write, and QUIC keeps the copy until it is acknowledged, up to a default send window of about 10 MB for each connection.
The window is now a share of one budget. I did not measure that apart from admission.

On WebSocket the difference was ours. Each write was a task, to avoid a stall that only a blocked write can cause, and now
only a blocked write is. Together with a 4 KiB read buffer, 200 viewers went from 0.87–0.94 to 0.56–0.60 cores.

## What to admit by

A session limit cannot know a viewer's bit rate. Process CPU time hides a core that another process takes, and resident
memory does not fall when viewers leave. The runtime's busy time has neither fault. A threshold alone would admit a whole
burst before its load shows, so admissions are paced by the spare share. Viewers that connect idle and subscribe later
escape that, so a lasting overload closes the newest.

Two costs were measured. moq-relay serves 1,000 WebSocket viewers at saturation, probably because late frames share writes, where the
gateway stops at half as many. And on a machine with a load average of 45, other processes took its cores and it closed 55 of
281 viewers; on a quiet one it closed none in six runs.

## Viewers per core

At 200 viewers the gateway has 1.11 times moq-relay's viewers per core on WebTransport, and 1.25 times on WebSocket (medians).
The profile is flat: no function has more than 3.1%, the kernel has 17%, and most of the rest is the QUIC and MoQ libraries
that both use. Twice moq-relay's figure would need another MoQ sender, which I did not try.

## A storm of joins

When 5,000 viewers dialled 2 cores at once, the rule above admitted 398 in 30 s and closed 322: it counted the handshakes of refused viewers as load. These steps each ran once, on a busy machine.

| Change, each on top of the last | Playing after 12 s: WebTransport | WebSocket |
|---|---|---|
| A queue before the handshake; the handshake's own polls are not load; capacity follows the cost of present viewers | 1,401 | 2,962, and others were 3 s late |
| No P-384; a TCP client queues only once it has sent its first message | 1,332 | 2,622 |
| The first 16 polls of the QUIC and MoQ drivers are not load either; a shorter window for the viewer count; no copies of the HTTP request; AES-128 | 5,000 within 13 s | 5,000 within 13 s |

On a quiet machine all 5,000 then played within 10 s in six of six runs, and 3,129 to 5,000 within 5 s. The earlier viewers' p99 was 600 to 730 ms on WebTransport, and 150 to 190 ms on WebSocket.

I expected P-384 to be the cure, since it was 45% of the profile. It gained nothing by itself, because CPU was not the limit: the gateway used 0.9 of its 2 cores. A QUIC join took 1.9 ms, most of it in the
connection's driver, and that still counted as the load of the few viewers that were playing, so each seemed expensive. rustls ranks P-384 above X25519 whatever the order, so browsers had also paid a `HelloRetryRequest`.
Removing it breaks the stock `moq`, so the group is now usable only for a client that lists it first. The generated certificate was P-384 too.

The WebSocket delay had another cause. A client that was late with its `ClientHello` had already had its turn, so thousands of handshakes ran at once.

| Rejected | Reason |
|---|---|
| A model of a viewer's cost from its bytes and frames | The gateway does not see those of moq-transport viewers on WebSocket. |
| Closing viewers whenever the CPU is saturated | A backlog keeps it saturated after enough have left, and a saturated worker may serve everyone. It now closes only the share of bytes that it has failed to deliver. |
| Refusing before the handshake whenever the gateway is full | Encoders could not be told from viewers. 80 handshakes a second on each worker remain, and the addresses of recent encoders skip the queue. |

A first-time encoder can still wait behind a storm at a full gateway. The queue is per worker, so one that has an expensive encoder refuses viewers while others have room; a retry reaches another.

When 1,600 admitted viewers rose to 3 Mbit/s on two cores of a busy machine, 806 were closed within 4 s and 188 more in the next 16 s. The first 100 got 99.9% of their frames, with a p99 of 570 ms (one run).
Each worker judges alone, so the later ones may have been closed while the other had room.

## The storm within 5 s

On WebTransport only 3,268 to 3,987 of 5,000 played within 5 s. A log of the samples showed admissions falling to 2 to 8 in an interval for about a second, with hundreds of viewers waiting and the worker mostly idle.
A join took more than the 16 polls that were measured, and the rest counted as the load of the 50 viewers that were playing. These ran once or twice each, on a busy machine:

| Change, each on top of the last | Playing within 5 s | 1,000 viewers of 3 Mbit/s at once |
|---|---|---|
| None | 1,618 to 3,565 | Nobody closed |
| 40 polls, and the first 4 of each request | 3,157 to 4,132 | |
| A handshake waits until the UDP socket is empty; not kept | 3,721 | |
| 15% on top of the measured join time, and two MTU probes in place of five | 5,000 | **176 closed** |
| Never less load than 25 µs for each write and 4 ns for each byte | 5,000 | Nobody closed |

The fourth row hid the cost of video among the joins, so the worker admitted too many. The last is the model that I had rejected above. As a lower bound, capped by the busy time, it need not be accurate, and it has no effect without joins.

On a quiet EPYC machine, 4,470, 4,766 and 4,789 then played within 5 s, and all within 8 s; on WebSocket all did within 5 s. In the samples of the busy machine the workers were then saturated, and the three cores of the load driver were too at times.
Cryptography is about a tenth of a join, and most of the rest is the packets of its round trips.
