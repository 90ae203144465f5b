# Replays and clips

## Problem

With `cache_duration`, an origin had two minutes of each track, and no player could use them. MoQ fetches one group by number, and has no lookup by time. A subscription that named an old group began at most 5 s back.

## Where to pace

| Option | Verdict |
|---|---|
| The player fetches groups | Not built. The stock web library takes two round trips for each fetch, audio has 47 groups a second, and every other client would have to repeat the logic. |
| A mesh subscriber with `rewind` for each session | Not built. It costs a relay session for each viewer, and bursts the whole past at once. |
| **An origin for each session, whose tracks copy the shared ones with a delay** | Built: `replay/`. Any client can use it, the player's rendition logic and flips work unchanged in the past, and replays share fetched groups through the MoQ library's cache. |

A pause is therefore a closed session, and a resumption a new one. That keeps no state on the gateway, and survives a drain. Its price is a handshake for each seek.

Each track is placed by its own timestamps: the least difference between arrival and timestamp over 1.5 s says which timestamp is live. One frame is not enough, because a cold track begins with the burst of its open group, which
would misplace video against audio by up to a group. The first group is found by interpolation, in two fetches when groups are even. Tracks whose timestamps do not follow the clock, such as scores, stay live, which can spoil a goal.

The `Fetcher` of a track kept only its last answer. Two replays at different times would have discarded each other's read-ahead, and paid a round trip for each audio frame. It now keeps 2 MiB of answers. That follows from the code, and was not measured.
One core of a busy machine serves about 155 replays with audio on WebTransport, and 175 on WebSocket (medians of three runs of 50). Each has a timer for each frame and a copy of each group's index.

## The end of a broadcast

The mesh answers fetches only for listed tracks, and the library's cache drops a group that is unused for 30 s, so a replay from further back skipped its rest and ended cleanly.
It now uses each live group that it has yet to play every 10 s. That keeps them within `--cache-mib` and shared, which a buffer for each replay would not. A test at 45 s behind passes, and fails without it.

A missing group near the end now fails the track with code 12. My first rule counted only groups that were missed after the end was known. Fetches fail before that, and a test with larger frames still ended cleanly with five groups missing.

## Next steps

- A replay that is younger than its `rewind` when the broadcast ends still loses groups, with a notice. Fetching its whole past at its start would prevent that, but each seek and flip would then pull that much at about ten times real time.
- A switch to the backup encoder ends a replay at once, and the new announcement replays the backup's past.
- Scores could be delayed too, if the gateway dated their groups with `request_recent_groups`.

## Clips

`clip` uses `moq-mux`, the muxer of `moq export`, which converts in-band H.264 parameters and knows each of hang's containers. Running ffmpeg would have needed an intermediate container, and so a muxer too.
It adds about 35 crates to `trackmesh-gateway` and none to a relay, so `trackmesh clip` runs that executable. `flate2` is locked at 1.1.10, as in the `moq` release that the tests use.
A clip of 40 s of 720p took 0.8 s on loopback with a debug build, of which 0.5 s is the wait for the live timestamp.
