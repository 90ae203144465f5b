# Simulated runs at full scale

`docs/scale.md` has a summary. The four meshes were recorded at 54fe5be, one run each with
seed 1, and the longest calls at d78bcc2.

```sh
cargo run --release -p trackmesh-sim --example scale -- --origins 2000
cargo run --release -p trackmesh-sim --example scale -- --origins 2000 --relays 10000 --tracks 1000000
```

On one core of a loaded AMD EPYC virtual machine, the first takes 4 minutes and 8 GB, and the second
12 minutes and 35 GB. For a small machine, use
`--relays 200 --origins 20 --tracks 30000 --subscribers 2000`.

The mesh is that of `bench generate match-night --link-delay`: 8 regions 20 to 250 ms apart, each
with two cores, pairs of hubs with up to 400 neighbours, and dual-homed edges. A round trip between
relays of a region is 1 ms. Each of 20,000 subscribers keeps its first interest set, about three
cameras.

The events below happen in order, 6 s apart, to the largest hub, the most popular origin and the largest region. At each, every
track gets one 200 B frame. The run fails unless every frame arrives and both ends of every session agree (P3).

| Event | What happens |
|---|---|
| cold start | All relays, tracks and subscribers start in one instant. |
| no fault | Nothing: the baseline of heartbeats and frames. |
| hub death, hub restart | The hub with the most neighbours is killed, then started again. |
| origin death | The most popular match's relay is killed. Its publisher moves to a fallback. |
| hub power loss | The same hub stops without closing its connections. Detection takes 500 to 750 ms, depending on when its last heartbeat was sent. Over `--power-loss-delay` 0 to 225, the last frame takes 778 to 979 ms (20 origins, 10,000 tracks, 4,000 subscribers). |
| core death | A core of the largest region is killed. |
| region loss | That region, 22% of the relays, loses power together with its clients. |

| Column | Meaning |
|---|---|
| Last frame | When the last subscriber has the frame: the worst stall. |
| Last routing message | When paths and claims have converged, rounded up to 50 ms. After a restart it includes redialling. Interest returns to a restarted hub 3 to 4 s later (R7). |
| Routing, Control | Totals over all relays. Control bytes include routing, edits, listings and heartbeats. |
| CPU | Wall-clock time in the busiest relay over the 6 s. It is noisy, and all relays share one core's caches. |
| Relay heap | Bytes that a relay has allocated at the end of the run, or when its region is lost. |

## 2,000 relays, 300,000 tracks, 20 origins

| Event | Last frame, ms | Last routing message, ms | Routing messages | Routing MB | Control MB | Busiest relay's CPU, ms |
|---|--:|--:|--:|--:|--:|--:|
| cold start | 823 | 700 | 46308 | 460.5 | 608.1 | 918 (hub) |
| no fault | 136 | 0 | 0 | 0.0 | 9.5 | 383 (hub) |
| hub death | 237 | 150 | 3265 | 0.3 | 12.6 | 541 (hub) |
| hub restart | 130 | 950 | 9327 | 0.6 | 12.4 | 571 (hub) |
| origin death | 340 | 400 | 27594 | 23.8 | 39.5 | 349 (hub) |
| hub power loss | 799 | 700 | 2961 | 0.2 | 11.7 | 521 (hub) |
| core death | 388 | 400 | 3768 | 0.3 | 15.7 | 365 (core) |
| region loss | 129 | 950 | 6787 | 0.5 | 5.7 | 153 (hub) |

Relay heap: median 0.66 MB, largest 57.1 MB.

## 2,000 relays, 300,000 tracks, 200 origins

| Event | Last frame, ms | Last routing message, ms | Routing messages | Routing MB | Control MB | Busiest relay's CPU, ms |
|---|--:|--:|--:|--:|--:|--:|
| cold start | 949 | 700 | 56122 | 498.0 | 649.9 | 1046 (hub) |
| no fault | 140 | 0 | 0 | 0.0 | 9.6 | 285 (hub) |
| hub death | 237 | 150 | 3267 | 1.4 | 12.8 | 452 (hub) |
| hub restart | 129 | 1000 | 52439 | 3.7 | 15.7 | 712 (hub) |
| origin death | 340 | 400 | 27594 | 3.2 | 12.4 | 314 (hub) |
| hub power loss | 799 | 700 | 3256 | 1.1 | 12.9 | 437 (hub) |
| core death | 388 | 400 | 3868 | 2.0 | 17.8 | 378 (core) |
| region loss | 129 | 950 | 6787 | 4.3 | 9.7 | 181 (hub) |

Relay heap: median 0.74 MB, largest 60.0 MB.

## 2,000 relays, 300,000 tracks, 2,000 origins

| Event | Last frame, ms | Last routing message, ms | Routing messages | Routing MB | Control MB | Busiest relay's CPU, ms |
|---|--:|--:|--:|--:|--:|--:|
| cold start | 939 | 750 | 95631 | 861.9 | 1017.4 | 1350 (hub) |
| no fault | 140 | 0 | 0 | 0.0 | 9.9 | 521 (hub) |
| hub death | 235 | 400 | 27986 | 9.5 | 20.8 | 553 (hub) |
| hub restart | 140 | 1150 | 123821 | 25.6 | 37.9 | 1117 (hub) |
| origin death | 337 | 400 | 27522 | 1.0 | 8.3 | 437 (hub) |
| hub power loss | 799 | 700 | 3256 | 8.6 | 20.7 | 599 (hub) |
| core death | 466 | 400 | 32348 | 17.0 | 32.5 | 507 (core) |
| region loss | 140 | 950 | 26996 | 34.7 | 40.3 | 242 (hub) |

Relay heap: median 1.59 MB, largest 82.6 MB.

## 10,000 relays, 1,000,000 tracks, 2,000 origins

| Event | Last frame, ms | Last routing message, ms | Routing messages | Routing MB | Control MB | Busiest relay's CPU, ms |
|---|--:|--:|--:|--:|--:|--:|
| cold start | 811 | 700 | 483781 | 9846.8 | 10046.2 | 1187 (hub) |
| no fault | 136 | 0 | 0 | 0.0 | 16.2 | 396 (core) |
| hub death | 222 | 150 | 19301 | 9.7 | 18.7 | 278 (hub) |
| hub restart | 129 | 1100 | 396965 | 30.4 | 40.3 | 846 (hub) |
| origin death | 349 | 350 | 132106 | 8.6 | 21.7 | 261 (core) |
| hub power loss | 787 | 700 | 19335 | 9.1 | 18.5 | 256 (hub) |
| core death | 388 | 400 | 20683 | 108.9 | 131.3 | 744 (core) |
| region loss | 129 | 1050 | 31208 | 148.5 | 157.1 | 369 (core) |

Relay heap: median 2.11 MB, largest 83.1 MB.

## The longest call

A relay serves no session while one call into its state machine runs. This measures those calls in
wall-clock time, on a diamond whose links all carry 300,000 routes:

```sh
export GLIBC_TUNABLES=glibc.malloc.mxfast=0:glibc.malloc.mmap_threshold=262144:glibc.malloc.trim_threshold=67108864
cargo run --release -p trackmesh-sim --example call_time
```

The tunables are the settings that a relay applies by itself. The table has the longest call into any of the
five relays, as the range of three runs.

| Event | Longest call, ms |
|---|--:|
| The first listing | 4 to 10 |
| The subscriber narrows its interest to 300 routes; widens it again | 10 to 11; 2 to 3 |
| It splits its prefix into 65,536; merges them | 6 to 8; 14 to 16 |
| A watcher at the origin covers every track; none | 6 to 7; 1 to 2 |
| A transit relay crashes; restarts; loses power | 14 to 20; 7 to 10; 2 to 7 |
| The origin restarts | 14 to 16 |
| The subscriber crashes; the publisher crashes | 5 to 7; 37 to 43 |

These exceed the [work budget](../docs/architecture.md#the-data-path) mostly inside the allocator, whose heap all nodes
share here. With jemalloc preloaded, the merge takes 1.5 ms and the publisher's crash 0.9 ms, but the first listing 24 ms.

Some work is still done in one call: replacing the synced prefixes within a wider one, cutting an interest set
to a narrower grant, checking a publisher's tracks against a renewed token, and moving every origin of a lost neighbour.
