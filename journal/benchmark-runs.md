# Benchmark runs in full

`docs/performance.md` has the methods, the commits and a summary of these tables. A cell gives the median of three rounds,
then the worst in parentheses.

## CPU per frame and delivery (T8)

`peers/run.sh a b c d --duration 3s`, at commit `abcba3b`. The moq-relay rows are from a separate run. In three
alternating runs of load D, wire version 3 takes 3 to 21% more CPU per frame than 0.3.0.

| Load | System | Relay CPU, µs per frame | p50, ms | p99, ms | Lost | Peak RSS, MiB |
|---|---|--:|--:|--:|--:|--:|
| A: 1,000 tracks, 200 B, 8 subscribers | trackmesh | 0.523 (0.538) | 4.32 | 7.42 (7.60) | 0 | 42 |
| | Zenoh | 1.31 (1.41) | 1.50 | 3.70 (3.76) | 0 | 19 |
| | NATS | 1.43 (1.64) | 1.65 | 3.22 (3.54) | 0 | 17 |
| | moq-relay | 15.0 (15.6) | 185 | 613 (1,595) | 0 | 297 |
| B: 100 tracks, 200 B, 100 subscribers | trackmesh | 1.18 (1.23) | 5.43 | 9.69 (10.0) | 0 | 17 |
| | Zenoh | 3.00 (3.12) | 2.13 | 4.78 (5.74) | 0 | 23 |
| | NATS | 3.31 (3.32) | 2.38 | 5.89 (8.64) | 0 | 21 |
| | moq-relay | 13.8 (14.6) | 192 | 1,092 (1,546) | 0 (0.13%) | 315 |
| C: 20 tracks, 12,500 B, 20 subscribers | trackmesh | 17.8 (18.1) | 4.49 | 8.04 (8.07) | 0 | 42 |
| | Zenoh | 22.7 (28.5) | 1.76 | 3.13 (3.17) | 0 | 16 |
| | NATS | 43.2 (44.7) | 1.98 | 4.44 (4.63) | 0 | 18 |
| | moq-relay | 141 (143) | 2.7 | 7.7 (7.7) | 0 | 65 |
| D: 100 tracks, 200 B, unpaced, 8 subscribers | trackmesh | 0.170 (0.174) | | | 0 | 615 |
| | Zenoh | 0.767 (0.985) | | | 0 | 21 |
| | NATS | 0.501 (0.602) | | | 0 | 90 |
| | moq-relay | 8.69 (8.73) | | | 15% (18%) | 393 |

- No system delivered a duplicate. A frame is lost if it has not arrived 2 s after the load ends.
- A to C are open-loop at 30 frames/s per track. Delivery is timed from the scheduled publication, so it includes up to 1 ms of the driver's timer. In D the publisher stays within 50,000 frames of the slowest subscriber.
- trackmesh caches 10 s of every track, which Zenoh and NATS do not. These runs last 4 s, so its memory had not finished growing. With `--warm-up 13s` it is 88 MiB for load A and 95 MiB for C.

The roofline is a bare rustls sender in the same run, which receives nothing and has no protocol. It writes
each subscriber's payload bytes every 5 ms, or in 64 KiB writes for load D.

| Load | A | B | C | D |
|---|--:|--:|--:|--:|
| Roofline, µs per frame | 0.294 (0.313) | 0.932 (1.00) | 9.74 (12.1) | 0.0952 (0.110) |
| trackmesh's share of the roofline | 56% | 79% | 55% | 56% |

## Joins (T2)

`peers/run.sh join`: milliseconds from a subscription to a decodable frame across two relays, 200 joins a round.
Zenoh and NATS have no cache, so a join waits for the next 1 s group; their first frame of any kind takes 17 ms.

| | Cached p50 | Cached p99 | Uncached p50 | Uncached p99 |
|---|--:|--:|--:|--:|
| trackmesh | 0.55 (0.58) | 0.96 (0.96) | 0.94 (0.99) | 1.44 (1.57) |
| moq-relay | 1.86 (2.16) | 4.00 (4.97) | 8.51 (9.19) | 22.1 (30.9) |
| Zenoh | 505 (506) | 987 (988) | 506 | 987 |
| NATS | 506 (507) | 988 | 505 (506) | 988 |

### Match night

```sh
trackmesh bench generate match-night --relays 200 --tracks 30000 --seed 1 | trackmesh bench replay -
```

Seeds 1, 2 and 3, at commit `824ccf5`. No run had a violation. The p99 reaches 22 ms when the machine
is noisy, and 25 ms on 28 cores beside other jobs. [Scale](scale-runs.md) has the larger meshes.

| | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| Black screen p99, ms (target 25) | 10.0 | 9.5 | 9.0 |
| Black screen p50, ms | 3.3 | 3.2 | 3.1 |
| Worst second p99, ms | 15 | 48 | 12 |
| Delivery p99, ms | 28 | 28 | 28 |
| Stall when the hub is killed, ms | 91 | 72 | 75 |
| Relay CPU, s | 350 | 343 | 340 |

Scraping every relay's `/metrics` once a second does not change the p99: 9.0, 9.0 and 8.7 ms with it, and
9.5, 8.7 and 9.0 ms without (seed 77, `--duration 20s`, alternately).

## The admin API, recorded at f4ea894

These times are for a hub with 400 neighbours, 10,000 prefixes and 300,000 tracks of one frame each, on loopback on a busy
32-core EPYC VM. A request's wall time is the median of 15 (of 3 for the links and the listing), and a command's is one run.

| | Wall time | Longest pause, in CPU time |
|---|---|---|
| `/metrics` | 1.6 ms | 0.3 ms |
| `/v1/sessions` | 30 ms | 1.4 ms |
| `/v1/links`, with a scan | 0.94 s | 1.0 ms |
| `/v1/tracks` | 6.9 ms | 1.4 ms |
| `/v1/tracks?limit=10000` | 76 ms | 1.2 ms |
| `/v1/tracks?search=TEXT`, with no match | 0.37 s | 1.2 ms |
| `/v1/listing` of `/`, at a neighbour | 2.4 s | As for any watcher |
| `trace` | 46 ms | 0.9 ms |
| `verify` | 0.40 s | 1.1 ms |
| `top` | 1.4 s | 1.0 ms |

## Gateway interoperability

| Client | Gateway | moq-relay | Cases that pass on both |
|---|---|---|---|
| Cloudflare `moq-test-client` 0.2.0 | 6 of 18 | 6 of 18 | `setup-only`, `publish-namespace-only`, `subscribe-error`, `publish-namespace-subscribe`, `subscribe-before-publish-namespace`, `publish-namespace-done` |
| aiomoqt 0.15.0 | 11 of 42 | 11 of 42 | `setup-only`, `announce-only`, `publish-namespace-done`, `subscribe-error`, `announce-subscribe`, `subscribe-before-announce`, `data-subgroup-basic`, `fetch`, `subscribe-namespace-lifecycle`, `subscribe-cancel-live`, `publish-namespace-multi-publisher-retention` |

The run needs `cargo install moq-test-client` and `pip install aiomoqt==0.15.0`. Cloudflare's `moq-clock-ietf` 0.6.25 works through one gateway, with streams and with datagrams.
aiomoqt skips 9 cases on both: its `ts-*` and `publish-track-*` cases, `publish-namespace-done-track` and `namespace-discovery`.

## The exit of `pub`, as of e462f3f

A debug build on a busy 32-core VM.

| `pub` ends | Time to exit: median, maximum of 5 runs on loopback |
|---|---|
| One frame, on a single relay, from process start | 13 ms, 14 ms |
| One frame, in a mesh, from process start. A new path gets 750 ms to attract interest. | 761 ms, 764 ms |
| A running track, on a single relay or in a mesh, from SIGTERM | 8 ms, 9 ms |

## Further runs

The targets in these sections are those of the time; `docs/performance.md` has the current ones.

### Delivery against load

`peers/run.sh sweep --warm-up 500ms --duration 1500ms --plot docs/images/load-sweep.svg`, at `87e83bb`

![p99 delivery against load for the four systems](../docs/images/load-sweep.svg)

trackmesh batches its writes, so Zenoh and NATS deliver 3 to 6 ms sooner up to 480,000 frames/s. Above that
they fall behind. At 1.92 million frames/s, trackmesh's p99 is 42 (155) ms. Zenoh's point at 960,000 has two
rounds, because 372 frames of the third failed the payload check.

### Cores (T9) and a relay-to-relay hop

`peers/run.sh cores hop --duration 2s --systems trackmesh,zenoh,nats`, at `87e83bb`. The target is 3x the throughput on 4 cores.

| | trackmesh | Zenoh | NATS |
|---|--:|--:|--:|
| Load D, 64 subscribers, 1 core: million frames/s | 6.16 (5.05) | 1.06 (0.99) | 2.03 (1.94) |
| The same on 4 cores | 22.2 (17.6) | 0.84 (0.77), 23% lost | 1.75 (1.57) |
| Middle relay of three, 30,000 frames/s: µs per frame | 1.59 (1.81) | 8.79 (9.73) | 7.85 (8.05) |
| p99 delivery across the three, ms | 10.0 (11.1) | 2.4 (2.5) | 3.2 (3.5) |

Zenoh's router used under 0.6 cores in the first two rows. Its clients share two receiving threads in the
driver, so those figures are not the router's limit. trackmesh's first two rows are from `1807c4a`; other machines of the same kind gave **2.2x** to 3.4x.

### Click-to-picture time

`e2e/gateway/run.sh click-time.js`, at commit `42c51c4`: milliseconds from a click on a camera button to that
camera's picture on the canvas, with the stock web player in headless Chromium. Each system has three relays,
and gets 60 alternating clicks in one run.

| | p50 | p90 | Maximum |
|---|--:|--:|--:|
| trackmesh, with two [gateways](../docs/gateway.md) | 45 | 50 | 104 |
| moq-relay | 57 | 72 | 217 |

## Edits (T3) and failover (T6)

`peers/run.sh edit failover`, at commit `42c51c4`; trackmesh's failover row is from `abcba3b`

Across 500 widening and narrowing edits, trackmesh, Zenoh and moq-relay delivered each of 7,500 always-covered
frames once. NATS lost 8 (18) and duplicated 29 (40).

In the diamond, the transit relay that carries 50 tracks gets SIGKILL or SIGSTOP. The stall is the longest time
between two frames of a track, which is 33 ms without a fault. The targets are 70 ms and 1 s. No system delivered a duplicate.

| | Crash: stall, ms | Lost frames | Silent: stall, ms | Lost frames |
|---|--:|--:|--:|--:|
| trackmesh | 41 (41) | 0 | 787 (789) | 0 |
| Zenoh | 68 (68) | 5 (6) | 8,168 (8,234) | 12,185 (12,258) |
| Zenoh, 1 s lease and recovery extension | 70 (70) | 0 | 1,006 (1,075) | 274 (280) |
| NATS | 1,068 | 1,509 (1,510) | over 15,000 | all |
| NATS, 250 ms pings | 1,068 (1,069) | 1,508 (1,509) | 1,800 (1,801) | 2,602 (2,631) |
| moq-relay | 11,980 (13,170) | 14,014 (15,604) | 13,155 (13,181) | 15,440 (15,554) |
| moq-relay, 1 s idle timeout | 1,382 (1,397) | 0 | 1,369 (1,376) | 0 |

### Backup sources

`trackmesh bench generate backup-encoder --backup same-relay --seed N | trackmesh bench replay -`, seeds 1 to 3, at `414eb25`, beside other
jobs. Each time is the largest of a run's 1,500 samples. The bytes compare replays with `--no-faults`, one of them with
`--backup none`, on the monitored link with the largest increase.

| Backup on | `backup_ms.crash` | `backup_ms.freeze` | Bytes that an unselected backup adds |
|---|---|---|---|
| The same relay | 9 to 18 ms | 427 to 451 ms | 0.04 to 0.11% |
| Another relay | 10 to 23 ms | 433 to 450 ms | 0.30 to 0.31% |

## Scale failures on one machine (T3, T4, T5, T7)

`trackmesh bench generate SCENARIO --seed N | trackmesh bench replay -`, seeds 1 to 3, at commit `abcba3b`.
The first two scenarios ran side by side. No run had a violation.

| Scenario | Result | Duplicate bytes |
|---|---|--:|
| `edit-storm` | Marker p50 1.1 to 1.2 ms, p99 3.6 to 4.2 ms. | 0.000% |
| `snapshot-flood` | Rekeying or flapping 10,000 routes costs the link 1.1 KB an edit in the worst second; a snapshot is 700 KB. Marker p99 is 4.5 to 5.5 ms. | 0.000% |
| `restart-cascade` | All 400 neighbours reconnect in 0.2 to 0.4 s, and agree 81 to 257 ms later. Delivery stalls for 143 to 206 ms. | 0.000% |

Headers take 4.5 to 6.4 B a frame. At `b68295d`, `match-night --rolling-restart` has **1.2 to 1.4%** of duplicate bytes (target 1%), beside other jobs: a relay
that lacks a track gets its open group from both of its origins.

When other jobs left the hubs about 0.3 cores, `restart-cascade` fell up to 28 s behind and violated P1.

## Memory (T10)

`peers/run.sh memory routes`, at `b68295d`

| Idle relay, MiB | trackmesh | Zenoh | NATS | moq-relay |
|---|--:|--:|--:|--:|
| Private (anonymous) | 0.84 | 0.86 | 1.59 | 1.81 |
| Resident | 10.3 | 11.6 | 11.1 | 17.9 |

With 100,000 tracks and no cached frames, a route takes 400 (**401**) B, and 61 B more for each of 8 subscribers. The targets are 400 and 64 B.

## Client interfaces

`cargo bench -p trackmesh-cli --no-default-features --bench interfaces`, at `87e83bb`, beside other jobs, at a load average of 55

| Time per item | Usual size | At least ten times that |
|---|--:|--:|
| `Publisher`; 200,000 and 2 million frames of 200 B | 0.63 µs | 0.51 µs |
| `Subscriber`; the same | 0.69 µs | 0.64 µs |
| `pub --json` or `sub --json`; the same | 2.1 µs | 2.1 µs |
| `ls` across a link; 30,000 and 300,000 tracks | 11 µs | 13 µs |
| A join with 1,000 and 10,000 prefixes | 40 µs | 31 µs |
| An edit beside 1,000 and 10,000 prefixes | 0.6 ms | 1.6 ms |
| An edit beside 1,000 and 300,000 routes | 160 µs | 245 µs |

## Packet loss

`sudo crates/trackmesh-cli/benches/packet_loss.py --tracks 1000 --loss-percent LOSS`, at `87e83bb`, three runs beside other
jobs: cold joins over a link with a 100 ms round trip, 50 Mbit/s of other tracks and BBR. The target is 150 ms.

| Loss | 0 | 0.1% | 1% |
|---|--:|--:|--:|
| Cold-join p99, ms | 104 to 115 | **203 to 219** | **314 to 337** |

## A backup encoder through the gateway, recorded at a4ad32a

| The main encoder | The web player shows the backup after: same relay, another relay |
|---|---|
| ffmpeg or `moq` freezes | 470 ms, 491 ms |
| `moq` is killed | 510 ms, 502 ms |
| Its input ends | 66 ms, 63 ms |

`ALL_FAULTS=1 e2e/gateway/run.sh backup.test.js` prints these; they are from a debug build on loopback.
