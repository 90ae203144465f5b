# An independent check of the worker threads, under load and faults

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
