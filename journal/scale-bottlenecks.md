# The bottleneck at each size

Run letters are those of `docs/scale.md`. Each figure is one run.

## One machine: CPU

Near the `baseline` commit, the trace of run B kept about 18 cores busy in relays with only 500 viewers, and
that of C saturated all 32, with 5,305 violations. In B, the first second of
edits had a p99 of 901 ms against 9 to 89 ms afterwards, while the claims of 5,000 matches were still
flooding (577 MB of control bytes in all). Claim changes are now batched; see `routing.md`.

With 200 relays, p50 was 4 ms and p99 43 to 46 ms, which looks like a delayed acknowledgement. A two-hop
trace with a 12.5 KB track did not reproduce it (9 ms).

At `87e83bb`, with the larger receive window, batched claims, the adaptive flush and the faster forwarding
path together, p99 is 9 ms with 200 relays, the relays of B use 12 cores, and C has no violation.

## 20 hosts: the receive window

A join sends its open group at once, up to 750 KB, on a connection that was carrying little. With a round
trip of 88 ms, on one 12 s trace:

| Setting | Cold join less round trip, p99 | Worst second, p99 |
|---|--:|--:|
| BBR, default buffers | 176 ms | 369 ms |
| Reno | 147 ms | 535 ms |
| BBR, 2 MiB initial receive buffer | 74 ms | 193 ms |

The first guess, BBR's pacing, was wrong. Connections now start with a larger receive window.

## 100 hosts: the 400-neighbour hubs

| Viewers | Change | Violations | Black screen p99 | Stall |
|--:|---|--:|--:|--:|
| 10,000 | scale failures, 20 ms flush | 102,443 | 5.9 s (cold) | 12.5 s |
| 4,000 | the same | 2,515 | 1.7 s | 9.3 s |
| 4,000 | no scale failures; huge pages and large TCP buffers | 12 | 0.62 s | 8.6 s |
| 2,000 | scale failures, default flush, same host settings (E) | 0 | 0.33 s | 3.0 s |

The third row changes three things, so their separate gains are unknown. In the hub's profile, clearing
new pages for the cache fell from 25% of a core to 8%. The hub's host was over 60% idle throughout.

In that row, frames from the moment of the kill arrived only when edits stopped. The surviving hub read
68 KiB of its core link for each round of 400 writes; a session with a backlog now gets more turns. This
was expected to carry 4,000 viewers, and on 1,000 hosts it did not (H). It was not run again on 100.

## 1,000 hosts: the hub host's network path

Packets cross a userspace tunnel, and the hub's host now has about 200 peer hosts in place of 20.

| Run | Viewers | Flush | Relay CPU | Busiest tunnel process | Stall |
|---|--:|---|--:|--:|--:|
| J | 2,000, scale failures | default | 125% | 103% | 4.6 s |
| G | 2,000 | 12 ms | 100% | 81% | 1.0 s |
| H | 4,000 | 12 ms | 127% | 93% | 12.7 s |
| I | 8,000 | 12 ms | 123% | 91% | 18.4 s |

Doubling the load from H to I did not raise the host's output, and half of its cores stayed idle. The tunnel
is the likeliest limit, but the relay's single protocol lock is not excluded: these runs cannot separate the
two. This bottleneck has **not** been removed.

What to try next:

- One hub on a physical network, to find the relay's own limit.
- Under overload, established tracks stall for over 10 s while most joins are still served. Serving late
  tracks before new joins would turn those violations into black-screen time.
- The flush interval grows when the process is short of CPU, which a saturated network path does not cause.
