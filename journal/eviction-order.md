# What a full publisher cache loses

Five seeds had a needless gap. Three were first blamed on gaps of different reasons that merged into one event, but only 522371 had
that cause. Such gaps are now separate events. The other four had a publisher with the smallest cache, 256 KiB.

| Seeds | Cause | Change |
|---|---|---|
| 100705, 107933 | Unsent records were evicted in rotation, each track up to the excess of 16 KiB. That is a fraction of a second of video, and the whole backlog of a small track. | The oldest unprotected segment goes first. Rotation only breaks ties. |
| 100775, 519103 | A track's first segment has capacity for four records, so 292 frames of 200 bytes overflowed the cache. | Unused capacity is freed before any needed record. |

Rejected on paper:

- An exact first segment moves the overflow to the second frame.
- Ordering by a track's first segment fails when a reader protects that segment, but not the later ones.
- The same order at relays. They fetch again, and evicting a whole backlog frees the space for that.

The first version of the trimming visited 8,384 tracks in 20 writes, over the bound of 8,192, because the search for an unprotected
segment spent no work budget. The first test of the order passed without the fix. It fails in 13 of 30 cases since the link has a delay and the length of the break varies.
