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
