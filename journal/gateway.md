# The Media over QUIC gateway

## One executable or two

A relay that does not run the gateway must pay nothing for it. I expected that to hold with one
executable, because unused code is never paged in. It does not: the loader relocates the moq crates'
vtables in every process. Medians of 30 alternating starts of an idle relay, on a loaded machine, from
builds a few commits apart:

| | Executable | CPU in the first 300 ms | Private memory | RSS |
|---|---|---|---|---|
| linked in (commit `1dec1dd`) | 25.3 MB | 4.8 ms | 880 KiB | 10.4 MiB |
| `exec` of `trackmesh-gateway` (commit `a2c45c4`) | 14.8 MB | 4.1 ms | 676 KiB | 8.4 MiB |

The cost is small, but it is 400 MiB for 2,000 relays on one machine, so the second design won. `nm` finds
no moq or aws-lc symbol in `trackmesh`. The price is a second file to copy.

Asking `moq-tokio` for its `ring` feature does not remove aws-lc-rs: it enables rustls's default features
regardless. Cargo unifies features, so every rustls configuration in the workspace must name its provider.
The same unification turned on colours in every log, which the end-to-end tests noticed.

## Finding tracks

MoQ publishers serve tracks on request, and mesh publishers push them. Passing demand upstream would need a
new message in the mesh, and would add the encoder's round trip to every cold join. The gateway reads the
catalog instead. It walks the JSON rather than using the `hang` types, because extension sections name tracks too.

## Groups

A mesh group is complete when the next begins. A MoQ group has its own number, may overlap others and may be
aborted. An explicit end message makes the safe outcome the default: a group or track that stops for any other
reason is aborted. It costs three small records for each group.

## Losing the first frames

A viewer subscribes only after reading the catalog, and audio has one group per frame, so joining at the newest
group would drop the first frames. Putting a track's first 2 s in mesh group 0 made moq-lite complete. On IETF
draft 22, the round trip still lost 1 to 10 audio frames at the start, and sometimes the last video frame:

| Cause | Change |
|---|---|
| An IETF subscription starts at the newest group when it is set up, and the gateway wrote all of group 0 before that. | Hold the groups after the first for 100 ms. Loss fell to at most 2 frames. |
| The encoder had begun groups before the gateway subscribed, and sent them newest first or not at all. | Fetch the groups before the first one received. |
| `moq import` closes an IETF session without sending queued data or the ends of its tracks. | Treat a clean close as the end of each track; an unfinished group is still aborted. |

The gateway cannot recover what the encoder never sent. MPEG-TS releases its last frame only at the end of input,
so the test feeds fragmented MP4 and keeps the input open for 1 s. After all this, 16 of 16 runs were complete.

## A new encoder

My first version aborted the MoQ track when an epoch was superseded, assuming that an abort is final. The moq
crates treat it as a route failure: they request the track again, and continue the open group from whatever
answers. That would join two encoders' frames in one group. An announcement is now bound to one epoch of each
track, and a new epoch replaces the announcement, with a new first hop. The same test found that a mesh
subscriber started the older of two live epochs first.

## Assumptions that the moq crates' source refuted

| Assumption | What the source does | Evidence | Change |
|---|---|---|---|
| Only `Announced` starts a broadcast. | An `Updated` route with another first hop ends the old broadcast. | The new camera never reached the mesh. | Resolve the name at each update, and copy it if it is another broadcast. |
| `read_frame` returns `None` only at a group's end. | It also does if the group exceeds `max_age` while the reader waits. | An open group ended cleanly after its first frame. | Read each group from the cache, where no age limit applies. |
| moq-net polls every write that it starts. | It does not poll a track's groups while it writes the track's end, and QMux wakes only one writer for each free slot. | 100 groups and the end stalled a WebSocket viewer in 6 of 6 runs at 200 B, and 5 of 12 at 200 KB. | Each QMux write is a task: 0 of 24 runs stalled, at 200 B and 30 KB. |

For the stall, I first planned to retry the blocked write on a timer. By the source that is not enough: a
group that waits for flow control keeps its slot, so the queue would stay full. The cost of a task for each
write was not measured.

The crates also end a track as soon as its last group arrives. I expected a final burst to lose earlier groups
that way, but 300 groups over QUIC on loopback lost none in 13 runs. I concluded that it needs packet loss.

## Intermittent test failures

The gateway's tests failed 25 times in 2,600 under oversubscription (12 copies on 10 cores). Logging each
egress event and edit separated six causes. The rates are from runs of one test, 32 to 64 copies at a time.

| Symptom | Rate | Cause | Change |
|---|---|---|---|
| The interest never had the second camera. | 18 of 600 | The test: the moq crates send SUBSCRIBE at the first read, and it never read. | The viewer reads both tracks. |
| A join made three edits: add, remove, add. | seen in the logs | A moq-lite viewer sends TRACK, then SUBSCRIBE one round trip later. The 100 ms release check found the track unused in between. | Keep a new track for 1 s. |
| A complete group was aborted. | 18 of 300 | After those edits the relay replays the open group. Only a new frame cleared `is_interrupted`. | A replayed frame clears it too. |
| A track ended cleanly without 1 to 3 of its last 100 groups. | 12 of 600 | The end and the last group overtook earlier groups. | Declare the end when no session holds a group, after 100 ms to 2 s. |
| The subscription after a new encoder failed. | 1 of 1,500 | The library closes a retracted broadcast in its own task, and until then gives it to new viewers. | Announce after that close. |
| The gateway did not start on port 0. | 3 of 600 | The port was free for TCP only. | Try up to 32 ports. |

The first symptom looked like a black screen, with a subscription lost when the gateway released the track.
A probe refuted that: after 1 s, the interest lacked an unread track in 20 of 20 runs, and had it after one
read in all 20. My guess that losing a final burst needs packet loss was wrong too: WebSocket on loopback does it.

For the new encoder I considered announcing through a dynamic route, which the library distinguishes by first
hop. By the source, it would then keep the groups of a released track for 30 s, so I did not build it.

## Web pages of other sites

A loopback gateway lent its token to any page. `moq_tokio`'s listener answers WebTransport's CONNECT before the caller
sees it, and drops the headers, so a check on WebSocket alone would have left WebTransport open. The gateway now owns
its QUIC endpoint. That also gave it the relay's PEM reader, and per-connection buffer sizes.

I hoped to allow `file://` and refuse `null`. Chromium sends `null` for a WebSocket from a file, as any site's sandboxed
frame does, so the camera example opts in by flag. A gateway with a token trusts no page, not even one on localhost.

## Other stacks

With late tracks retried, local broadcasts announced at once and viewers' names passed to the encoder, two aiomoqt cases
that pass on moq-relay still failed:

| Case | Cause | Change |
|---|---|---|
| `announce-subscribe` | Its publisher answers every name with an object, so the gateway closed it for a malformed catalog. | Before that refusal, request a name that no encoder has. If it is served too, the client has no catalog. |
| `data-subgroup-basic` | It subscribes below the announced namespace. | A local encoder without a catalog also serves the names below its own. |

Names on demand work only on the encoder's gateway. Across the mesh they would need a new message.

## Shutdown

By the source of `moq_tokio`, a client redials at once after `GOAWAY` and backs off if that fails, while after a close it
waits 0.5 to 1 s. A single gateway holds its UDP port until it exits, so any drain only adds to the outage. The default
is therefore to close at once. The encoder and the web player were both back 914 ms after SIGTERM, and 1,067 ms on two busy cores.

## Leads that gave no new bug

Each ran once on real processes, unless it says otherwise.

| Lead | Result |
|---|---|
| A predecessor's tail, after a 3.8 s cut of the viewer's gateway (MoQ and native) or of the encoder's origin | The viewer got every frame and a clean end. The announcement is retracted 100 ms before that end, and subscriptions outlast it. |
| The same with the old publisher's own link cut | Its source stalls, so the successor starts at once. The viewer gets an abort, and lacks the 2 s in between. |
| A drain to a gateway whose clock is 60 s behind | No retraction and no loss |
| Shuffled fetches of 480 audio groups | All were answered in 12 s, one at a time. |
| A WebSocket viewer gets frames again after a reset | Its subscription ends with the connection. A new one with a max age gets earlier groups, also on moq-relay. |
| Datagrams are lost or replayed | Read, apart from bug 531. Those that a new session sends below the old one's highest number are dropped, and a first viewer gets the last one whatever its age. |
| Idle viewers are admitted, and closed when play starts | Not run. It is the documented rule, and the performance page now limits its claim to that benchmark. |
| A moq-lite 03 viewer gets frames twice at switches | None of 2,104 frames came twice in 8 switches, on moq-lite 03, 04 and 06. |
| An immediate SRT reconnect delivers nothing | Not run. Bug 528 has that symptom on RTMP. |
