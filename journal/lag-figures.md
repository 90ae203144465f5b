# Lag figures for slow tracks

Two relays, a 4 Mbit/s proxy, and tracks of one 10 KB frame a second. The true lag is the age of the first frame that the
subscriber lacks, for its worst track. Each cell is one reading, from runs that differ in their true lag.

| Load | Figure | e462f3f: true, shown | Now: true, shown |
|---|---|---|---|
| 100 tracks, groups of 30 s | The sender's link | 37 s, 8.0 s | 35 s, 35.0 s |
| The same | The receiver's link | 37 s, 12.75 s and `up` | 35 s, 35.2 s and `lagging` |
| 50 tracks, and 200 of a lower priority; groups of 1 s | `trace` | 44 s, 3.0 s in one of three readings | Within 0.1 s in five of five |

There were four causes.

- The link's lag examined eight cursors, in the order in which they were queued, which is not that of their lag. Lagging
  links now share 8,192. A link with more waiting tracks than its share can still be understated.
- A route whose next record had expired showed 0. It is now extrapolated from the later records.
- A gap moves the cursor, so a starved track seemed to recover without getting a frame. I missed this at first, because my
  test compared the lag with the cursor and not with the receiver. The lag now counts from the first skipped record.
- A receiver has only `queue_delay`, which is one byte and arrives only with a record.

For the last, marking a link as lagging by `queue_delay` needs no message. But it would also mark every healthy link below
the full one, and stay at 12.75 s. Adding the idle time would make a quiet scoreboard look late. So the sender of a lagging link
sends its figure once a second, in the optional `LINK_LAG`. The process sends it, not the protocol's timers, and no
decision reads it.
