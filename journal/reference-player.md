# The reference player

## Problem

At 1.5 Mbit/s the stock `<moq-watch>` stayed on 720p with 9 frames/s, through moq-relay too. On WebSocket it has no bandwidth estimate at all. It ignores `GOAWAY`, and cannot replay.

## Options

| Option | Verdict |
|---|---|
| `gateway --adaptive`: one track whose rendition the gateway changes | Not built. A decoder's configuration changes with the rendition, the gateway cannot see behind a TCP proxy's buffers, and it adds work for each viewer to the fan-out. |
| The stock element, with a forced rendition | Not built. In the trial it had selected 360p within 4 s, and still showed 720p after 24 s. |
| **A player on `@moq/net`, `@moq/hang` and WebCodecs** | Built: `examples/player`. |

## Choosing a rendition

The signal is the media time that arrives in 2 s. A link that is too slow delivers less than real time, and its rate is then its capacity, so one step down is enough. Delay is a worse signal: the newest group goes first, which resets it each second.
A link with room shows nothing, so the next rendition is subscribed beside the current one.

What failed, each in one run of `rendition-time.js`:

| Attempt | Result |
|---|---|
| A probe fails as soon as its first window is short | Up after 19.1 s on WebTransport. BBR needs seconds to find new capacity, so a probe now has 6 s. |
| A probe fails when the current rendition is 170 ms later than at the probe's start | Never up, on either transport. The recording's muxer batched audio, which gave every track 240 ms of jitter. The reference is now the greatest recent lag. |
| A jitter buffer of 250 ms throughout | On WebSocket each failed probe cut the picture to 7 to 15 frames/s for a second, because TCP cannot reorder its queue. The buffer now grows to 1 s at a step down, when it is empty anyway. |
| `@moq/qmux` 0.3.3 with its default window | The whole session stopped for good after three or four unsubscriptions. It drops data for a stopped stream without returning connection credit. The player sets a window of 2^50 bytes. The stock player uses the same library, and was not tested for this. |
| Two views that each subscribe to one catalog | The second never got it after the first 30 s, apparently because the library's local cache had evicted the only group. Views now share one `Catalog`. |

`e2e/gateway/run.sh rendition-time.js` alternates a link between 20 and 1.5 Mbit/s, with sound, on four cores of a busy machine. The times are until the other rendition shows 28 frames/s:

| | Down, s | Frames/s from then on | Up, s |
|---|---|---|---|
| WebTransport | 2.3, 2.3, 1.0 | 29.8 to 30.0 | 9.4, 8.1, 4.3 |
| WebSocket | 2.5, 2.5, 1.3 | 30.0, **21.7**, 30.0 | 5.8, 16.2, 6.4 |
| WebSocket, at the lowest CPU priority | 2.3, already low, 1.8, 2.5 | **21.2, 20.3, 23.2**, 29.9 | Over 20, 5.3, 5.6, 7.6 |
| WebSocket, with no probe while a queue drains | 2.3, 1.3, 2.5, 1.5 | 29.9 to 30.0 | 14.2, 8.9, 6.6, 6.6 |

In the bad cycles the picture stopped for about 4 s. A probe had ended after over a second in place of 0.4 s, probably because a queue delayed its subscription and the open group of 720p came as a burst.
The last row has the rule against that. It was not repeated at low priority, so a slow device on WebSocket may still show it.

The library only logs `GOAWAY`, so the player creates the transport itself and reads a copy of the gateway's requests. Its first version kept them from the library.
The gateway then got no answer to its probe after a retraction, and a switch to the backup encoder left the player waiting for 60 s.

Ten later cycles on WebSocket, six of them at the lowest CPU priority, had no such stop: down after 1.3 to 2.8 s, up after 5.6 to 14.0 s, and at least 19 frames/s in every second.

## The stock player's lost credit

The stock player has the same leak. On a full link it stopped for good within 12 flips (`e2e/gateway/flips.test.js`). The gateway cannot learn how much was dropped, because `STOP_SENDING` has no offset.

| Option | Verdict |
|---|---|
| Ignore a page's connection limit | Rejected. The library closes the session once half a window is unread, which the burst of a join could reach. |
| Close a stalled session | Rejected. The player would reconnect after every few flips. |
| **Add half a window when all credit is used, once for each stopped stream** | Built: `websocket/credit.rs`. That is what the library accepts beyond what it has read. It applies only to clients that send `Origin`. |

## Left

- The jitter buffer does not adapt to a bursty encoder, and does not shrink until the next flip.
- The first rendition is the highest, whatever the screen, and the wall is not reduced on a slow link.
- A drain reconnects after closing the old session, so the picture pauses for a handshake and a join.
- Only Chromium has run it, with H.264 and AAC in hang's legacy container. The limited link is a proxy with a 100 ms queue and no random loss.
