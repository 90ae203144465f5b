# Gateway restarts and drains

The figures are from `e2e/gateway/playback.test.js`: debug builds, on a 32-core machine with a load average of 25 to 90.

## A restart replayed old video

The gateway fetched up to 32 earlier groups of each track, which is 32 s of video, and its subscription asked for 5 s more.
Frame 115 was followed by frame 0. Earlier groups are now copied only if the track is younger than 2 s.

| How the newest group is found | Result |
|---|---|
| The first group that arrives | Wrong on moq-lite, where the backlog arrives in any order. Frame 119 was followed by frame 0. |
| The highest after 100 ms | Right in 12 of 12 runs, but wrong in 4 of 12 on two contended cores |
| The same, then fetches of later numbers | Chosen. Wrong in 1 of 24 on those cores, where a fetch can exceed its 1 s timeout. |
| A subscription with a max age of 0, raised afterwards | Not built. The client would skip any burst in between. |

The newest group can be the one in which the viewer was left. Skipping it at ingest would let a returning main encoder displace
its backup with no picture for a group. The viewer's gateway skips it instead, and only if it served a part of it. That needs the
encoder's identity, so the source id is now a hash of its first hop.

At a restart after 14 s, with groups of 1 s, moq-relay 0.17.10 repeated about 40 frames in 2 of 3 runs on moq-lite, because
the exporter's `--max-age 2s` reaches the encoder. The gateway went on at the next keyframe.

## A draining gateway kept its viewers

Clients continue a track only through a route with the same first hop, and each announcement had a random one.

| First hop | Result |
|---|---|
| From the broadcast's name | Not built. A client could splice two encoders at a switch. |
| From the source id | An announcement covers the names below it, so a viewer of `match/cam` moved to `match`, and hung. |
| From both | Chosen |

A unit that drains also moves encoders, which made `export ts` exit. I first aborted each MoQ track and let the library request
it again. It counts the abort of an idle catalog as a refusal, so 1 of 4 exporters still exited when both clients moved. The writer now
outlives the epoch, and skips what both sessions carried.

| Drained gateway | Runs that skipped audio frames | On moq-relay |
|---|---|---|
| The viewer's | 2 of 12, one frame | 0 of 4 |
| The encoder's | 3 of 12, one frame | 0 of 4 |
| Of both | 5 of 12, at most 4 frames | 0 of 4 |

None of them lost a video frame. The new path joins at its newest group, and a client does not say where it stopped. Fetching
earlier audio groups at every cold join would close that gap; I did not build it. One audio frame came twice in 1 of 18 further
runs, on the gateway and on moq-relay alike. With seven cases at once on two contended cores, most drains skipped more or
ended the exporter, so the test runs one case for each core.

moq-relay's figures need a load balancer that has already moved. If the first new connection reached the draining relay, the
exporter exited in 4 of 4 runs. The gateway refuses that connection, and the client retries.

I took an intermittent failure of the round trip, 5 of 60 runs, for the importer's race at its exit. The old code had 0 of 60
in the same session: my change kept a viewed broadcast announced after its encoder had left.

## Closing the gap of a drain

I had written that a client does not say where it stopped. It does: its new subscription starts after its highest group, and it
cancels the old one at once. These runs had load averages of 40 to 190.

| Change, each on top of the last | Drains with a skip or a repeat |
|---|---|
| None | 4 of 18 |
| A cold track is fetched from its first subscription's start. A migrated encoder repeats 2 s. | 13 of 48 |
| Ingest waits up to 100 ms for a missing group, and keeps the groups that its probes fetched | 2 of 74, both repeats |
| A group is created with its first frame, and the test's clients move over QUIC | 3 of 126; moq-relay 0 of 54 |

The backfill alone gained nothing in that test, against my diagnosis. The encoder sends the newest group of a burst first, and
ingest held the late one for the next burst, so viewers often had a hole below their highest group. The backfill matters when the
old gateway is behind: with 300 ms of lag, the old code failed 6 of 6 drains. A probe that overtook the subscription also hid its
group from it.

| Rejected | Reason |
|---|---|
| A backfill at every cold join | It delays ordinary joins. The price: if a viewer without a start comes just before one that moves, the library's aggregate hides the start. |
| Live groups first, and earlier ones when they arrive | The client gives up its open group as soon as the subscription starts above it. |

Ingest aborted a group that delayed a newer one by 1 s. That cut groups in 16 of 30 drains of an encoder at a load average near 190,
with debug logs. With 5 s, the subscription's max age, and without those logs, 2 of 40 failed. In one, the new session stalled and the
source switched back and forth. In the other, I suspect a probe that exceeded its timeout, so a migration now sends none. After that,
40 of 40 drains passed, and 36 of 36 with six at once on two cores, where moq-relay passed 35 of 36.

The moq crates still drop a group that is in flight below their highest when they change sessions, or deliver one twice: about 1 in
100 moves. They filter what a new session sends below that boundary. The strict tests therefore pause the old gateway's input
before the move, and one more case moves without a pause and requires only every video frame.

## A viewer that moves to a track which another has just started

Only the first subscription's start was fetched. The library shows only the aggregate of the subscriptions, which has no start if
one viewer names none, so the gateway cannot see that a later viewer needs earlier groups. It now prefetches the 5 s before the first
group of a cold track, and adds them at least 100 ms after that group. Each subscription then selects from them as on a warm track.

The runs below are the viewer's drain of `playback.test.js`, changed to 2 s of lag and groups of 1 s. A second exporter joins the
next gateway during the lag. The last two rows make the moving viewer arrive while the prefetch is pending.

| Variant | Drains with a skip |
|---|---|
| No prefetch | 3 of 3: 8 to 44 video frames, and 57 to 80 audio frames |
| Prefetch | 0 of 3 |
| Prefetch delayed by 2.5 s, and the track's start declared at its first group | 3 of 3: the rest of the open video group |
| The same, but declared 5 groups earlier | 0 of 3 |

So my reason for rejecting "live groups first" was wrong: `Producer::start_at` makes the client keep its open group. In 4 ordinary
joins each, with max ages of 0.5 to 5 s, the exporter began at the same video frame with and without the prefetch, and had no extra frames.

| Not built | Reason |
|---|---|
| Fetch when the aggregate's start falls | One ordinary viewer hides every start. |
| Declare the start at group 0 | By my reading of the library, a returning client would take its stale cache for current. |

Each cold media track now costs one fetch of about 5 s from the mesh, and its ordinary viewers get the earlier groups within their
max age. These cases can still skip frames:

- The first viewer names no start, and its max age is at least the track's (30 s for hang media), as on moq-transport and moq-lite 02.
  The library gives such a viewer no lower bound on an empty track, so it would get 5 s of old groups. There is no prefetch then.
- A native track has no timestamps, so its earlier groups would look current. It has no prefetch either.
- A viewer arrives while the prefetch is pending, with an open group below the declared start. It loses the rest of that group.

## Repeats after a restart

Ingest cannot always find the newest group in time, so the viewer's gateway now remembers the number and a hash of the first frame of
each group of the last 10 s. The hash also recognizes an encoder without hop ids. The library gives such a route a random first hop,
which I first took for an identity: 15 of 16 restarts on moq-transport 14 repeated. Now 0 of 27 restarts repeat on two contended cores.

With a restart at 14 s and 340 exporters, no viewer had a frame twice in three runs; on moq-relay, 2 did in one of three. The host
could not keep 340 exporters in real time for either server, so they skipped frames throughout. In one run the gateway refused or
closed 30 viewers, and its log shows refusals for lack of CPU.

## Flaky tests

| Symptom | Cause |
|---|---|
| The round trip's exporter exited with an error, 5 of 80 | The importer fell back to WebSocket, where it exits without ending its tracks: 8 of 30 runs, and 20 of 30 on moq-relay. Over QUIC, 0 of 30 on both. |
| The web player left frames undecoded, 4 of 16 | It restarts its decoder at each catalog update and skips what exceeds its latency. A higher latency had no effect until it was set in a loop: then 0 of 30. A latency range stalled its audio. |
| Groups expired around the load balancer | It shared the test's thread, which blocks in each `spawn`. |
| `EADDRINUSE` | The port was ephemeral, and checked for TCP only. |
| A track of the next encoder under the old catalog | By my reading, a request crosses the retraction. The test now requires that retraction, and a unit test covers the binding. |

## Recipes

`export ts --linger` resumes only tracks with the same names, and `export hls` numbers segments as the encoder does. Renaming
tracks and renumbering groups in the gateway would mean rewriting catalogs and timelines. A shell loop around `export ts` and
ffmpeg does both jobs: across a switch to an RTMP backup that started 30 s later, the media sequence went from 18 to 22.

## An outage that ends the encoder's session

An outage of 9.5 s lost 11 s of a stock encoder in two of three runs. QUIC's idle timeout is the lesser of both ends' values, and the client's is 10 s,
so a longer one on the gateway changes nothing. The next session has to supply the frames. There were three obstacles, each hidden by the one before:

| Obstacle | Change |
|---|---|
| The new session sent only the last 3 s. | It sends 3 s more than the earlier source has been stalled, by the gateway's listing, and at most 16 s. The viewers' gateway fetches as much. |
| `moq import` had written two catalogs meanwhile, which counted as another encoder. | A catalog may advance by 32 groups. The media tracks must still repeat a group. |
| Audio came 3 s late. Its backlog arrives oldest first, so the highest group after 100 ms was 14 s old, and 100 earlier ones were fetched one round trip at a time. | Wait until groups arrive no faster than live ones. |

## A break between the gateway and its relay

20 cameras of 20 Mbit/s in one session lost 86 of 630 frames in a break of 7 s, with no notice: each session had two fixed caches of 256 MiB. Twelve small
encoders took 707 MiB for the same reason. Larger fixed caches would have made that worse, so all encoders now share `--cache-mib`, in proportion to their rates.
An equal share for each would let a small encoder keep 30 s while a large one loses frames. The warning compares rates with the budget, so it precedes the break.
