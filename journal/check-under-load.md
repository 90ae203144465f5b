# Independent checks under load and faults

The checker had not written the code, and took its rules from the brief and the manual. It used release builds on 4 or 8 cores of a busy 32-core machine.
It found no failure that the threads have introduced, and three silent losses at switches between sources, which a244c1b has too:
[264](bugs/bug-264-switch-skips-backup-frames.md), [265](bugs/bug-265-stall-during-origin-pause.md) and [266](bugs/bug-266-return-during-origin-pause.md).

## The promises, and how each was judged

| Promise | Rule of the checker's own code |
|---|---|
| P1 | Every byte of every frame is as sent. Each covered track is consecutive from a group start, from frame 0 if it was requested first, and to its `finished`. Every short track arrives. `finish` succeeds. |
| P2 | The same holds across 19 widening or narrowing edits a second for each editing client. |
| P3 | Every edit has one marker, and no frame follows the marker that uncovers it. Both ends of each link agree at the end. |
| P4 | One relay fails at a time, so every gap, `lost`, skipped track or unreported silence of 8 s is a violation. `prefix_gap` is only counted (816). |
| P5, P6, and the 2 s of P3 | Judged only by the promise check |
| Backups | Each frame time comes from some source, and none twice from one. |
| Track switch | Each has one answer and succeeds, the new track starts at frame 0, and no frame of the old one follows. |
| Gateway and prefetch | A steady MoQ viewer gets every frame once. One that flips between prefetched siblings gets correct groups from frame 0. |
| Rewind and clip | `?rewind=4s` and `sub --rewind 5s` deliver every frame. A 7 s clip has consecutive H.264 frames of the encoder's input. |
| Threads | They start under load, sessions move between them, and no process exits or panics. |
| Upgrade | Replacing one process at a time, in either direction, loses nothing. |

## The load

Two origins, two hubs and two edges use TLS, with a proxy on each link. Library clients publish up to 1,280 tracks at 25 frames/s and 50 short tracks a second.
A main source of 16 tracks stalls for 0.7 to 3 s, beside a backup. From 200 to 1,500 subscribers stay, edit or switch tracks. Two gateways carry five cameras.
Every 2 to 15 s one relay is killed, drained, paused once or repeatedly, cut off or reset. One run also paused subscribers.

Most runs set `min_threads` to 2, 3 or 4. `/proc` showed up to 22 s of CPU time in one edge's `trackmesh-work` threads, and 0.2 to 1.6 s in most other relays'.
With default settings, the edges' `workers` ranged from 0 to 9, and 12,084 sessions moved.

| Commit | Runs | Faults | Frames | Edits | Switches | Violations besides 264 |
|---|---|---|---|---|---|---|
| b04fe498 | 6, with `min_threads` | 57 | 105 million | 461,622 | 83,730 | None |
| b04fe498 | Relays from a244c1b and back | 12 | 39 million | 135,221 | 14,661 | None |
| 34372a4f | 1, with default threads | 8 | 66 million | 140,396 | 19,436 | Two subscribers lack 7 frames of one track with a backup (266) |
| 023b8dda | 1, with `min_threads` | 13 | 22 million | 87,173 | 12,305 | None |
| 023b8dda | Relays from a244c1b and back | 12 | 19 million | 66,512 | 9,597 | None |

Those runs also had 228,181 MoQ frames, 1,145 flips, and 78 each of MoQ rewinds, `sub` rewinds and clips, with no violation.
Eight light runs on 34372a4f only paused and killed origins, and two of them showed 265 or 266.

| The repository's tools, with `TRACKMESH_MIN_THREADS=3` | Commit | Result |
|---|---|---|
| `rolling_upgrade.py load=2000 seed=41`, gateways and clients included | b04fe498 | 30 restarts, 304,818 frames, no failure |
| The promise check with `--other-binary` a244c1b, seed 41, without `isolation-*` and `overload-*` | b04fe498 | 84 of 84 |
| The same with seed 42: `mesh`, `edit`, `diamond`, `fallback`, `edges` and `backup` | 023b8dda | 40 of 40 |

## Runs that are not in the table, and changes to the checker

- The first run had a stall of 0.3 s, which no source replaced. The manual promises a switch only from 450 ms, so that was not counted, and later runs had none.
- In one run, subscribers of all tracks shared a thread with 360 others and fell 44 s behind. They got gaps, and two publishers' `finish` failed. With a process for them, the same seed passed.
  The manual says that a subscriber's own process does not affect that status. Whether it did here was not examined.
- One run had 2,240 subscribers on 8 cores, and some were 22 s behind. It had 18 `overload` gaps, 9 silences of 8 s with no notice, 9 switches that timed out, and 7 that failed as `not_found` although the track was live.
  That is probably 815, but the drivers' CPU time was not recorded. With 1,500 subscribers and nearly the same faults, none of those recurred.
- At about 1% of the track switches, the old track's last frame was over 5 frames older than the new one's first. That was only counted, because faults and stalls delay the old track.

## Reading the concurrent code

The lock, the notifier, the moves of sessions, the feed, the shared counts, the deferred input, the two-phase append and `cache/buffer.rs` were read at 620e0bab and b04fe498, and the changes to 34372a4f in part.
At 620e0bab a new worker thread could index `workers` before its entry existed, if a pause interrupted its first `epoll_wait`. b04fe498 had already fixed that, and pauses with a delayed `clone3` confirmed it.
No other race, deadlock, lost wake-up or panic was found. `parking_lot`, `mio` and `crossbeam` were judged by their known contracts, and their source was not read.

## Not checked

- Commits after 023b8dda, more than 8 threads, and overlapping faults under load.
- Hubs and origins whose threads start by load. Only edges reached that load.
- Backups behind a gateway, the reference player, and moq-transport. A gateway was restarted only by the upgrade script.
- `bench replay` and `peers/hub` were not run, and neither was a sanitizer or a model checker.

The checker's load generator is not in the repository.

## A second check, with batching and the fleet jobs

Another model checker, which had written none of the code, ran release builds on 4 cores of the same busy machine.
**It found no violation at a client of the new version.** One subscriber of a244c1b lost 34 frames silently, as described below.

### The promises, and how each was judged

| Promise | Rule |
|---|---|
| P1 | Every frame of every track and clip arrives once, in order and unaltered. Each `pub` exits with 0. |
| P2 | The same holds for one track of two subscribers that each edit about 25 times a second. |
| P3 | No frame is outside the applied interest, and `verify` finds that all 175 links agree. The markers were counted against the edits. |
| P4 | Any gap, `lost` or skipped track is a violation. In the last four runs, so is a silence of 3 s without a notice. `prefix_gap` is only counted (816). |
| P5, P6, and the 2 s of P3 | Judged only by `bench replay` and the promise check |
| Backups | At most three consecutive frame times come from neither source. |
| Rewind | `--rewind 5s` starts at least 4.5 s back, and is consecutive, although a batching relay caches only 2 s. |
| Upgrade | Replacing one process at a time, in either direction, loses nothing. |
| Fleet | A takedown applies within 5 s, and no bad list lifts it. Changes of the hubs cause no gap. `verify` names drift and stale hosts. No log has a URL's password. |

### The load

89 relays use TLS: two origins, two hubs, two edges, a third edge behind 110 ms, and 82 further edges, so that the hubs batch.
`batch_interval_milliseconds` was 62 on the seven main relays. Those had `min_threads` of 2 or 3, except in the last run.
Five subscribers, one of them of a244c1b, record every frame that they get of 16 long tracks, about five clips a second, and three tracks whose main source stalls for 0.8 to 3 s beside a backup.
Thirteen more take 400 to 800 tracks at 25 frames/s, and only their notices were judged.

| Commit | Faults | Count | Frames | Edits | Violations |
|---|---|---|---|---|---|
| 37f9321e | One relay is killed, drained, paused or cut off | 9 | 334,132 | 4,239 | None |
| 37f9321e | The far edge has a break of 3 to 6 s, in which an origin or a hub fails | 12 | 366,205 | 4,712 | None |
| 37f9321e | Breaks of almost 9 s; a subscriber pauses while an origin is killed | 9 | 336,537 | 4,283 | None |
| 37f9321e | The seven relays go from a244c1b and back, by drain or kill. The new hubs batch. | 14 | 420,904 | 5,253 | None |
| 71b051d2 | Overlapping faults, as above | 14 | 317,244 | 4,003 | None |
| e4a2c8a1 | Single faults | 6 | 280,330 | 3,499 | None |
| caf47cca | Single faults, with default threads. No worker started. | 7 | 259,939 | 3,322 | The subscriber of a244c1b lacks 34 frames of each track with a backup. |

| The repository's tools, with 2 or 3 threads | Commit | Result |
|---|---|---|
| `rolling_upgrade.py load=1000 seed=77 order=random`, with gateways | 37f9321e | 30 restarts, 287,460 frames, no failure |
| `upgrade_with_backup.py seed=78` | 37f9321e | No failure |
| A `match-night` of 170 relays, with `--restart-waves 8`, and with `--scale-failures --hub-crashes 3` | 37f9321e | 5.3 million frames, no violation |
| A `cup-final` of 1,500 viewers, with `--failure hub-freeze`, and with `--restart-waves 8` | e4a2c8a1 | 6.7 million frames, no violation |
| The promise check with `--other-binary` a244c1b, seed 5151: `fallback`, `backup`, `diamond`, `edit` and `mesh` | 71b051d2 | 34 of 34 |

### A subscriber of a244c1b misses a short stall during its failover

The main source stalled for 1.3 s, and the subscriber's edge was cut off 0.2 s later. At its fallback it continued with the main source, and got neither the backup's frames nor a gap.
An unloaded mesh of five relays repeated that with stalls of 0.8 to 1.4 s:

| Relays and publishers | Subscriber | Trials with a loss |
|---|---|---|
| caf47cca | caf47cca | 0 of 8 |
| caf47cca | a244c1b | 7 of 8 |
| a244c1b | a244c1b | 6 of 6 |

So it is no regression. It is probably [265](bugs/bug-265-stall-during-origin-pause.md) with another trigger. Upgrading the relays does not end it: the subscribers must be upgraded too.

### What the short cache costs

A publisher and its origin were killed together, 4 s into a subscriber's pause of 5 s. No live path remained, so P1 does not apply, and every loss had a notice.
With batching, an ended clip of 26 frames lost its first group, and the rest came 10 s late. With `batch_interval = "0s"`, and on a244c1b, it arrived whole at once.
6509a3a7 then kept the records of ended tracks; this run was not repeated on it. In all three runs, the subscriber got none of a running track's 108 or 109 later frames, although another relay's subscriber did.

### The fleet jobs

Ten relays with two threads found their hubs by name, and polled one list, while four viewers checked 15,900 frames each. They lost none, at 37f9321e; every job also held at 71b051d2.

- A takedown took 0.5 s. It stayed in force, with a `stale:` line, through twelve bad answers: empty, a lower or equal version, the version first, HTML, status 500, a short body, a redirect to HTTP or in a loop, a pattern, an unknown key and a negative version.
- With a hung server, a relay restarted from its saved list, and one without a list exited with 1. A higher version lifted the takedown.
- Adding and removing a hub, drift, a failed reload, `/v1/targets`, and a token's `max_sessions` behaved as the manual says. Ten bad configurations gave status 2.
- `config check` accepts a list whose `version` is not its last line, although such a list can lift nothing. It also accepts `min_threads` above `threads`, which the relay reduces. Neither breaks a promise.

### Corrections to the checker, and what it did not check

- A rehearsal counted the replay of an open group after a removed prefix was added again as a duplicate, which P1 allows. The upgrade run counted the `prefix_gap` of a killed origin at the thirteen subscribers. The first fleet run counted sessions by a wrong `kind`.
- A replay with recorders on caf47cca was stopped by the checker's own timeout after 16 s, and has no verdict.
- Not checked: commits after caf47cca; workers that start by load; overload; a gateway in a batching mesh, and gateways outside the upgrade script; Prometheus; certificate and key rotation; a real DNS server.

The checker's scripts are not in the repository.
