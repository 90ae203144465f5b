# The bottleneck at each size

Each figure is one run. Up to "Separating the two limits", run letters are those of `docs/scale.md` at
commit `cd13b1b`, where every edge had two hubs.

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
two.

## Separating the two limits

Both were real. A bare sender with 400 connections, on an 8-core host of the same kind:

| Writes a second | Offered, MB/s | Carried, MB/s | Ping p50, ms |
|--:|--:|--:|--:|
| 100,000 | 30 | 30 | 107 |
| 20,000 | 60 | 60 | 12 |
| 10,000 | 200 | 199 | 7 |
| 20,000 | 800 | 175 | 264 |

The surviving hub of a pair would have to send about 460 MB/s to its 4,000 viewers alone, so no relay could
carry the full load on these hosts. On loopback the relay itself fell behind at 2,000 viewers (`threads.md`).

| Option | Decision |
|---|---|
| Shard the state machine by origin inside one process | Not built. It does not raise a host's network limit, and several relays do the same. |
| More equal-cost hubs for each edge | Chosen. Routing already divides origins between them, so only the generator changed (`--hubs`). A hub's death then moves a twentieth of the traffic, not half. |
| Fewer writes at a hub | Built (`flush-policy.md`). |

The price is control traffic. Every claim crosses every link, so 5,000 matches that start together cost
9 GB in place of 1 GB. On a hub that we sampled, all but 1% of it was sent in the first 2.5 s.

## 1,000 hosts with 20 hubs for each edge

Letters are now those of `scale-runs.md`. The mesh delivered ten times the earlier load, with no
gap in any run, but a few paths still ran seconds late.

| Run | Flush | Violations | Cold join less round trip, p99 | Retransmitted segments |
|---|---|--:|--:|--:|
| F | 4 ms | 141 | 385 ms | 72,000 |
| G | 8 ms | 5 | 213 ms | 35,000 |
| H, another seed | 8 ms | 0 | 176 ms | 32,000 |

We looked up ten origins of the late tracks. All were in the largest region, whose hubs had the most
retransmissions, and whose tunnel processes were at 63 to 79% of a core in F (one was at 45%). Those hosts
are the likeliest cause, and the hypervisor also withheld up to 42% of a transit host's CPU. We had expected
220 viewers a hub to leave enough margin, because it had at 40 neighbours (D).

## 250 hosts: congestion control and packets

Three changes followed, each measured by itself on one machine:

| Change | Entry | Gain |
|---|---|---|
| Enlarge BBR's window behind a shared queue | `shared-queues.md` | Longest delivery 0.3 s in place of up to 4.8 s, with these hosts' packet size |
| Four hubs for each origin | `equal-cost-paths.md` | 28% fewer reads and writes at a hub (modelled) |
| Combine small writes | `flush-policy.md` | 9% less relay CPU |

With all three, J and K had no violation under default settings, on 64% of the cores of F. J's slowest frame took
0.84 s, against 11 s in F. The hosts and seeds differ too, and no socket of a late path was sampled in F, so that
BBR caused F's violations is an inference from the reproduction. 1,000 hosts were not run again.

What remains is the tail of joins: the round trip plus 125 ms. Sockets are not the cause, since 12 samples of every
socket in J found 53 with unsent bytes. The median host was 63% busy, the hypervisor withheld up to 25% of one, and
a marker on loopback took 24 ms at p99. A cold join crosses twelve such hops. Whether idler hosts meet the target
at this size is not measured.

Routing still ignores lag, so interest stays on a slow upstream beside healthy ones of equal cost.

## Mistakes in running it

- A relay on a host of the wrong region looked exactly like a protocol bug: some joins took two round trips.
  Compare `bench place` with the hosts' regions first.
- Two full-size runs were lost because the command reached the hosts as the trace was due to start. One was the
  repeat of F's trace on 250 hosts, so that direct comparison is missing.
- Faults sent to 1,000 hosts arrive many seconds late, and missed the surges. Each host now imposes them on
  itself from its own clock, within 40 ms of the others.
