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

## Recipes

`export ts --linger` resumes only tracks with the same names, and `export hls` numbers segments as the encoder does. Renaming
tracks and renumbering groups in the gateway would mean rewriting catalogs and timelines. A shell loop around `export ts` and
ffmpeg does both jobs: across a switch to an RTMP backup that started 30 s later, the media sequence went from 18 to 22.
