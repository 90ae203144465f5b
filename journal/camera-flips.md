# Camera flips

## Problem

A flip to a camera that nobody in the region watched took 358 ms across an 80 ms round trip, although the mesh answered each request in one. A player asks for the catalog, and only then for the video, so it paid that round trip twice.
A `sub` of the whole match at the edge gave 178 ms, and pulled 16 Mbit/s.

## One round trip

The gateway's listing already names a broadcast's tracks, so it requests them with the catalog (`egress/speculation.rs`).

| Which tracks | Verdict |
|---|---|
| All | Used when nothing is known. For a wall of 12 previews it would pull every rendition of every camera for 1.5 s. |
| **Those whose names viewers have in a sibling** | Used. A flip keeps the rendition. A viewer who differs from all others pays the second round trip. |
| Cache catalogs on the gateway | Not built. It needs interest in every catalog, or serves stale ones. |
| Parse the catalog at the gateway | Not built. It saves only the viewer's short round trips. |

## No round trip

`--prefetch-siblings` (`egress/siblings.rs`) keeps the siblings of a watched broadcast covered. It names single tracks, because a prefix of the match would bring every rendition. Both kinds are optional paths of the same interest set, and get only the prefixes that viewers leave.

## Results

`e2e/gateway/run.sh flip-time.js`: the stock web player in Chromium on WebTransport, 20 ms from its gateway, and four cameras 80 ms beyond. Everything shared four cores of a busy 32-core machine. The systems alternated, and each figure is one of three runs.
Rates are those of the link between the regions, without and with a flip every 2 s.

With three renditions, of which the player settles on 360p (0.8 Mbit/s), and 15 flips in a run:

| | Median, ms | Slowest, ms | Mbit/s | Mbit/s while flipping |
|---|---|---|---|---|
| moq-relay 0.17.10 | 584, 569, 621 | 809 | 0.8 | 0.8 to 0.9 |
| The gateway of `a244c1b` | 314, 330, 323 | 348 | 0.8 | 2.5 to 2.6 |
| Media with the catalog | 233, 241, 240 | 299 | 0.8 | 3.1 to 3.8 |
| `--prefetch-siblings` | 156, 160, 153 | 191 | 3.2 | 3.4 to 4.4 |

With only 720p (2.5 Mbit/s), and 10 flips in a run:

| | Median, ms | Slowest, ms | Mbit/s | Mbit/s while flipping |
|---|---|---|---|---|
| moq-relay 0.17.10 | 584, 596, 572 | 814 | 2.5 | 2.5 to 2.6 |
| Media with the catalog | 257, 247, 264 | 280 | 2.5 | 8.0 to 8.3 |
| `--prefetch-siblings` | 159, 158, 166 | 179 | 10.0 | 10.0 to 10.1 |

Each step saves one round trip between the regions. The rest was not broken down. It includes four round trips of the viewer, for the properties and the subscription of two tracks.

Prefetch costs a link the chosen rendition of every camera, once, however many viewers and gateways are behind it. That is four times the rate for one viewer of four cameras, and nothing once each camera has a viewer. It is therefore off by default.

Flipping alone costs the link three times a camera's rate or more, and moq-relay nothing. Most of that predates this change. A gateway fetches up to 5 s of earlier groups for a track that has just started, for viewers that move from
another gateway (`egress/prefetch.rs`), and that is the likely cause. Skipping it for moq-lite viewers, whose start the gateway can see, is the next step.

## The cost of a flip

That guess was right. The gateway now fetches those groups only for a subscription that names a start, or when a viewer whose version cannot name one arrives; that viewer's session waits for them.
Counting such viewers would have been simpler, but one HLS exporter would then have brought the cost back for everyone.

With only 720p and 10 flips in a run, the three systems side by side on eight cores of a lightly loaded machine:

| | Median, ms | Slowest, ms | Mbit/s | Mbit/s while flipping |
|---|---|---|---|---|
| moq-relay 0.17.10 | 566, 558, 576 | 845 | 2.5 | 2.5 to 2.6 |
| Media with the catalog | 220, 225, 223 | 245 | 2.5 | 3.0 to 3.2 |
| `--prefetch-siblings` | 141, 140, 142 | 184 | 10.0 | 10.0 to 10.1 |

The machine was less busy than for the earlier tables, so only the rates compare with those.
