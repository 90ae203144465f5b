# Failing seeds are saved as files, and fixed by kind

A seed names a scenario only for one generator, and any change of timing can hide its failure without fixing it. Each failing
seed is therefore shrunk and saved as RON, with e462f3f's protocol. That mattered: seed 501447 came to pass, and its file still fails.

## The ranges

| Severity | 40,000 from 600,000: e462f3f | da5e495 | 10,000 dense from 3,000,000: e462f3f | da5e495 |
|---|--:|--:|--:|--:|
| Silent loss or stall | 3 | 1 | 0 | 0 |
| Avoidable loss | 3 | 0 | 1 | 0 |
| Duplicates | 0 | 1 | 0 | 0 |
| False notices | 2 | 1 | 2 | 0 |

The fixes used the failures of e462f3f, so da5e495's columns are no estimate for other seeds. Its three failures are all new.

## Fixed

| Seed | Cause | Fix |
|---|---|---|
| 2003540 | A detached origin had expired records 0 to 12, and never had the next ones. It declared the whole hole expired while the publisher held part of it. | It answers `NOT_CACHED` if its cache has ever skipped a record. An exact watermark would add 8 bytes to each route. |
| 601024 | An epoch was held only for a listing, and the subscriber paused. After 5 s it was deselected, although no other epoch existed. | That timeout needs a delivered epoch. |
| 603480 | In a break, a live epoch yielded to an old clip that it had outlived. | The clip is cached whole, so it waits a retention. |
| 608497 | A successor that no cache had began a second wait of 2 s before its interruption. | The wait counts from the detachment. |
| 611906 | A paused origin announced, as running, an epoch that had ended before the coverage. | That epoch's tombstone is final. |
| 501447 | A transit relay read slowly, with 6 s of data in its socket, and nobody downstream knew that a record was due. | `OVERDUE` (`stall-notices.md`) |
| 625630 | The same for a join. With the notice it passed, but without its `max_lag` it then lost 15 groups: `RATE` comes only with records, so the edge saw no demand and sent no `OVERLOAD`. | A lagging session that has delivered nothing is full. The first frame takes 2.4 s instead of 11. |
| 538810 | A packet took 500 ms, so every second round of the send window had no acknowledged byte, and the window never started. A reader with `max_lag` 2 s was 10 s behind. | A round lasts until a byte is acknowledged, and one packet's time is no growth of the round trip. After 30 s of overload, lag is under 4 s: 23 s with neither, 10 s with the first alone. |
| 605706, 615999 | A publisher moved to a slow relay, in whose socket the old origin's edit waited. The route stayed pending, and only a change of upstream has a timeout for that. | `OVERDUE` for a track with only pending routes in two consecutive sweeps |
| `scripted_peers` | A relay kept a live route's `NOT_CACHED`, and its subscriber ignored it, so they exchanged fetches without end. | Both call `select_repair`. It was not the cause of any seed, as had been guessed. |

520143 and 537799 pass since the change in `eviction-order.md`. `epoch-order.md` has 506658, and `second-copies.md` 612923.

## Errors of the oracle

In 2002703 and 3009427, a subscriber got a skip that is not final from an old origin's tombstone, while the publisher was behind
a partition. The oracle accepts that for a live epoch. Here the publisher had ended the epoch inside the partition, so the oracle
required every frame to have expired. No subscriber can distinguish the two, and a longer wait only moves the failing instant.
Both are now judged alike, and `check_stopped_epoch` still requires each frame that a path can carry afterwards.

The fix of 538810 hid its violation without removing the kind: 69 of 369 scripted recoveries of such a link still failed. `max_lag` skips
to the newest group when the *subscriber* is that far behind, but the oracle took the age of the first lost frame when the gap arrived. If the
link recovers first, that frame is young, and no sender can foresee it. A group is now also excused if, after it was written, a frame arrived
that was late by the subscriber's own `max_lag`. All 369 pass, and a skip after the subscriber has caught up is still refused. Skipping
only the groups that the link's delay predicts to be late had left the gap unchanged.

## A publisher that stayed on a slow relay

With their notices, the shrunk scenarios of 605706 and 615999 ran on to a needless gap. Both pass with the fix of 602984, in which a publisher
kept probing a path that no longer had a subscriber (`client-probes.md`).

## Regressions during the fixes of 0.5.0

Seeds 0 to 999 and 700,000 to 704,999 found these before the release. The first three are saved scenarios, each of which failed before its fix.

| Seed | Cause | Now |
|---|---|---|
| 891 | A backup that had ended before a stall was started at its end record. | It is not started. |
| 700778 | A track lost its route with a `SEEK` outstanding, and no timer ended the wait of its prefix's `Synced`. | The wait has its own timer. |
| 702337, 703433, 703471, 704859 | An earlier epoch that ended was taken for a backup of the later, stalled one of the same source. | A replaced epoch is no backup. |
| 701524 | A new source waits for an unreachable epoch, for up to one retention, which is longer than the oracle allows here. | It still fails: bug 631. |

## The ranges of 0.5.0

| Commit | Failures in 40,000 from 700,000 | In 10,000 dense from 4,000,000 |
|---|--:|--:|
| d939784 | 19, and two batches of 1,000 hung (bug 322) | 1 |
| a7f40b4 | 12 | 0 |
| 50ca743 | 9 | 0 |

Those 9 are the four of bug 631 below, 713307 (234), 731927 (256), 736794 (633), 731203 (638) and 725006 (713).
The 12 were 701524, 702651, 705240 and 726510 (bug 631); 721237, 722622 and, by its symptom, 732854 (710); 706017 (633); 713307 (234); 726223 (235);
729856 (711); and 736794. The last has the violation of 633, was not among the failures at 12423f9, and is not diagnosed.
With `--storm`, 5 of the first 5,600 seeds failed at about c61b316. That range was not run again.
