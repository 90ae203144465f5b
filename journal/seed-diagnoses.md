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
| `scripted_peers` | A relay kept a live route's `NOT_CACHED`, and its subscriber ignored it, so they exchanged fetches without end. | Both call `select_repair`. It was not the cause of any seed, as had been guessed. |

520143 and 537799 pass since the change in `eviction-order.md`.

## An error of the oracle

In 2002703 and 3009427, a subscriber got a skip that is not final from an old origin's tombstone, while the publisher was behind
a partition. The oracle accepts that for a live epoch. Here the publisher had ended the epoch inside the partition, so the oracle
required every frame to have expired. No subscriber can distinguish the two, and a longer wait only moves the failing instant.
Both are now judged alike, and `check_stopped_epoch` still requires each frame that a path can carry afterwards.

## Open

| Seed | Cause | What was tried |
|---|---|---|
| 506658 | A publisher has two live epochs of a path. On a slow link, records separate their announcements by over 500 ms, and the lower one replaces the greater. | Never yielding to a lower epoch of the same source fixed it, and broke `earlier_live_epoch_replaces_a_withdrawn_one_of_its_source`. Untried: write the announcements of one path without records between them. |
| 538810 | A reader with `max_lag` 2 s is skipped to the newest group after a wait of 1 s, on a link that takes 1 s for each frame. The link had recovered during the last packet. | Skipping only the groups that the link's delay predicts to be late left the gap unchanged. |
| 501447 | A transit relay reads slowly, with 6 s of data in its socket. It changes its upstream to no effect, and no notice passes that queue. | Nothing yet. |
