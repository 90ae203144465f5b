# Many epochs, colliding keys, large messages and a full cache

Times are from the examples `epoch_time` and `eviction_time` in release builds, on a shared 32-core
machine where equal runs differ by up to a factor of two. Unless stated, each is one run.

## The cost of a path's epochs

Every announcement, withdrawal and insertion visited all epochs of its path. The subscriber's choice
was quadratic on top of that, and each epoch could acquire its own 100 ms review, for ever.

| CPU time, ms | Before | After | Changed by |
|---|--:|--:|---|
| 1 path, 200 epochs: subscriber, start and 6 s | 20,198 | 4.9 | `SourceSelector` and deadlines |
| The same, one idle second | 2,321 | under 0.1 | Deadlines alone |
| 100 paths, 1,024 epochs, watcher only: `create_track` | 2,600 | 419 | The store's index alone |
| Their start: publisher | 4,233 | 137 | `scheduled_epochs` alone |
| Their start: watcher | 6,945 | 636 | The store's index |
| Their start: origin | 16,589 | 1,295 | Both |
| Their end: watcher | 2,076 | 346 | The index, and the watcher's set of epochs |

Afterwards the subscriber needs 28 ms for 1,024 epochs, 135 ms for 1,024 from each of 8 origins, and
5.0 to 6.8 s for 100 paths of 1,024. Those were not run before.

- **The store** gives a path with several epochs a `PathId`, and indexes them by number and by age.
  Other paths pay 8 bytes: a route takes 367 bytes, and a neighbour 55.
- **The responder** sorts only the epochs that it has scheduled. Rejected on paper: walking back to the
  last announced epoch, which is still linear in the watch plane, where ended epochs have no route.
- **The subscriber** keeps sorted lists, and reads their ends. Rejected on paper: one linear pass for
  each run of changes, which is quadratic when epochs arrive one at a time. Each epoch sets a timer for
  its own deadlines, so those are exact, where the review was up to 100 ms late. The digests of 566 of
  4,000 seeds changed with this commit. Over 2,000 seeds and with the other changes here, finished tracks
  went from 14,363 to 14,361, superseded from 1,955 to 1,959, and skipped from 187 to 192.

Single epochs are no slower, within the noise. Starting 102,400 paths took the subscriber 835, 807 and
534 ms before, and 425, 1,061 and 443 ms after, in alternation. The median of 8 alternating runs of the
`forwarding` benchmark at 30,000 tracks was 1.86 µs a frame before, and 1.89 µs after.

Still open: a choice visits every eligible detached epoch, for the one retention that those last. A
sweep step that frees 1,024 tracks takes about 6 ms. With 102,400 epochs the longest calls took 40 to
66 ms; the longest was the sweep step that empties the publisher's store.

## A publisher without a relay

Ended tracks waited for a confirmation without limit: 1,100 were retained after 1,100 s. They now wait
for 1.5 retentions. Their records are gone after one, and L4 puts recovery within the other half.

The wrong guess was that this also ends the refusals. The origin counted the epochs that it *cached*,
which a publisher cannot know: they outlive a closed session by two retentions, and included those of other
origins. At 50 epochs a second, outages of 5 s were enough. The refusal now counts the routes of one
session, which `create_track` bounds exactly. The cache has its own, higher bound, with a close code
after which clients redial. Version 2 has only `too_many_sessions` for that; it deserves its own code.

## Colliding keys

100,000 aliases that collide under FxHash took a relay 22 s, and 0.47 s with a seeded hasher (`sim`
profile). Two more tables had keys from the wire: the router's origin ids and hop lists. The remaining
FxHash tables are keyed by session ids, local indexes or the configuration. The gateway and the commands
use the standard hasher, and the admin crate and the library have no hash table.

## Message sizes

A slice of 256 tracks grew by the epochs of their paths, and its `UNPARK` was written in one piece. The
encoder now splits it, which alone keeps the link up. A call also stops after 512 tracks, which keeps
the batch within its documented excess. The first version of the scenario passed without either
fix: the origin must read the edit and the new epochs before it writes.

`GRANT` is a marker, so it cannot be split. NFC triples some characters, so an 11 KiB list of prefixes
can exceed it. Such a token is refused at admission, instead of at its first renewal.

## Eviction

The clock hand lowered its age limit by a quarter for each pass over all tracks, and started each call
at the strongest protection. With 300,000 tracks and a cache of 512 MiB:

| | Before | After |
|---|--:|--:|
| Longest call, groups of one frame | 178 ms | 1.6 and 1.5 ms |
| Longest call, every group open | 1,537 ms | 3.3 and 7.1 ms |
| CPU time a second at the limit, groups of one frame | 0.4 to 0.7 s | 0.5 to 0.7 s |
| The same, every group open | 18 to 31 s | 0.5 to 0.7 s |

The store now lists the tracks that have closed groups, and those with only an open one. Eviction draws
64, and drops what is at least 7/8 as old as the oldest. Rejected on paper: slicing the passes, during which
the limit would not hold; a heap, which costs on every segment; and sampling all tracks, which would
evict the open groups of idle tracks beside one busy track. The price is that protection gives way
after 2,048 protected tracks, even if some other track has an unprotected record.

The first version always ordered a sample by age and id. One seed in 20,000 then showed one track losing
every group start. Protected records are now evicted in rotation. One shared position was not enough:
evicting closed groups moved it back to the same track, so each level of protection has its own.
