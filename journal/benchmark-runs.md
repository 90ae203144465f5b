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

aiomoqt skips 9 cases on both: its `ts-*` and `publish-track-*` cases, `publish-namespace-done-track` and `namespace-discovery`.

## The exit of `pub`, as of e462f3f

A debug build on a busy 32-core VM.

| `pub` ends | Time to exit: median, maximum of 5 runs on loopback |
|---|---|
| One frame, on a single relay, from process start | 13 ms, 14 ms |
| One frame, in a mesh, from process start. A new path gets 750 ms to attract interest. | 761 ms, 764 ms |
| A running track, on a single relay or in a mesh, from SIGTERM | 8 ms, 9 ms |
