# One encoder for each broadcast

The mesh selects a source for each track, and the tracks of a broadcast switch one at a time. The gateway bound each
track to an epoch, and replaced the announcement when one changed. With the web player and two encoders, one switch took
7.9 s, and both runs ended without the backup's picture or sound for 30 s.

| Option | Result |
|---|---|
| Bind the announcement to the source of the first track that switches | Not built. A joining subscriber may start a stalled main before the backup's route arrives, and would move every viewer to it. With no viewer, the gateway learns nothing, so the next one gets an abort. |
| Stay subscribed to each catalog | Not built. Sends would not stop for a broadcast without viewers (P3). |
| Splice the backup into the same MoQ tracks | Not built. Timestamps and codec settings are inside the payloads. |
| Read sources from the listing | Chosen. Routes-only interest already carries each epoch's source and state. |

The listing selects, and a request waits until the subscriber delivers that source. Only catalogs count: two encoders
need share no other name, and sibling native tracks often have different publishers. With no live source the current one
stays, since the subscriber would return to a stalled main and replay its open group. A live source that is outranked
plays until the mesh ends its tracks, because the subscriber switches 500 ms after the listing.

A catalog enters the mesh only with its first group. Otherwise an encoder without input would have one record and no
interval, could never stall, and would displace a healthy backup.

Eight switches took 461 to 510 ms after a freeze or a kill, and 63 to 66 ms after a clean end, with no repeated frame.
An encoder that freezes within its first five arrivals stalls only by the probes of `silent-sources.md`.

With 20 frames between switches in place of 45, the test saw repeated frames. I blamed the deterministic test pattern, but a
timeline showed two other causes. The player subscribes again at each catalog update, and decodes the cached groups anew. And
a main that lasted 0.7 s returned the backup inside the group in which it was left, so 4 frames came twice. A request
now waits for that source's next group, at the cost of no picture until then. The browser test seldom hits this case, so a
test with 4 s groups covers it.
