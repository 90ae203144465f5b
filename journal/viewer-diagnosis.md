# What one viewer got

## Problem

While a viewer had 9 frames/s, `trace` said `flowing`, and the edge timed every join below 100 ms although the viewer's flips took 358 ms. The time was between requests that only the gateway sees.

## Decision

The gateway already reads each moq-lite request and writes each group itself, so `ViewerLog` records there: once for each request and each group, and never for a frame.
A join is timed from the catalog's request, because that is the click, and a track's own request would hide the serial round trip again.
Queue delay is the time for which a group is still unacknowledged after its successor has begun. It needs no clock for each frame, and no estimate from the transport.

Debug logs for one viewer, enabled at run time, were the alternative. They help only after the complaint, whereas 32 records for each session are there already.
A label for each broadcast would be unbounded, so a scrape counts the open sessions and names the 100 largest audiences.

`peers/gateway_viewers.py` compared the gateway before and after, in viewers for each core of CPU time. The machine was busy, so three alternating runs show only that there is no large cost. Peak memory rose by 2 to 3.5 MB.

| Load | Before | After |
|---|---|---|
| 100 viewers, WebTransport | 556, 980, 602 | 575, 926, 510 |
| 100 viewers, WebSocket | 1,042, 1,111, 1,064 | 1,064, 1,087, 1,020 |
| 50 viewers with audio, WebTransport | 169, 223, 167 | 223, 184, 167 |
| 50 viewers with audio, WebSocket | 391, 379, 266 | 379, 305, 301 |

Seven more runs with audio gave ratios of the medians of 1.01 on WebTransport and 0.94 on WebSocket, with ranges that overlap (216 to 305 before, and 164 to 281 after).
A cost of a few percent on WebSocket with audio is therefore possible, and needs a quiet machine to settle.

moq-transport sessions are served inside the MoQ library, and have no records.
