# The admin API and diagnosis

## Problem

An operator must learn why a screen is black, during a match, without making it worse. The relay's state
is behind the lock that forwarding takes.

## Decisions

These were reasoned, not built both ways.

- **`trace` walks admin APIs.** A probe inside the protocol would need no admin addresses, but it would
  queue behind the congestion that it is meant to find. A trial subscription would hide the commonest
  cause, which is that nobody asked for the track. The walk's cost is that each admin API must be reachable.
- **`verify` has three outcomes.** P3 holds only at rest, and on a link with 50 edits/s the two ends are
  rarely equal. Each direction needs to be equal once. A difference is a violation only when both ends'
  edit and route counters have stopped; otherwise the link is reported as undecided.
- **A full server evicts its oldest connection.** With a semaphore, 64 stalled connections would fail the
  readiness probe for 10 s.
- **The track browser is a client of its own relay.** It reuses the library's watcher, so the state machine
  has no second listing path. Listing 300,000 tracks takes 3 s, so it first ran only on a click. A stopped track
  then stayed in the list. It now repeats after 30 times its own duration.
- **The demo's map is radial**, with a sector for each region and a ring for each tier, so a relay keeps its
  position while traffic moves. A tree is read from the origin down, which asks only its members.

## Link figures

An operator could not see which link was full, and a lost peer had no row. These options were reasoned, not built both ways.

- **Nothing is counted per record.** Outbound lag is read from the first eight cursors of each scheduler queue, plus the
  buffer delay that the peer reports. The cursors alone miss what waits in socket buffers.
- **A link stayed `lagging` after its traffic had stopped**, because an idle link did not measure its buffer delay again.
  `CLOCK` now continues until the delay is 0.
- **Content comes from a scan of all tracks.** A sample of cursors would miss one camera among thousands of scoreboards. The scan
  takes 0.94 s at 300,000 tracks, in about 230 slices with a median of 0.4 ms of CPU time. It runs in a task of its own, so
  a scrape does not wait for it.
- **The first content rule descended too far.** With 1,000 equal matches it reported `/league/v1/match-999 (0%)`. It now stops
  at a prefix whose largest child is below 2%.
- **"Fullest" is the highest bit rate.** The time for which a session has a backlog would estimate utilisation, but socket buffers
  hide a backlog until the link is already full.
- **Every listing is sliced.** `/v1/tracks?limit=10000` was one hold of the lock, and is now 20 of at most 1.2 ms. Its wall time
  is 76 ms, where an earlier run measured 41 ms. The holds were measured with the thread's CPU clock around `read_core`.
- **The page's trace runs in the relay**, with the caller's token. The page's content policy forbids requests to other relays,
  and a copy of the diagnosis in JavaScript would diverge.

## Does a scrape every second slow a match night?

`match-night`, 40 relays, 6,000 tracks, 20 s, every relay scraped once a second. The 32-core machine was
shared, and no run had a violation.

| Method | Black-screen p99 without (ms) | With (ms) | Relay CPU, with / without |
|---|---|---|---|
| Alternating; load average 32 to 48 | 9.5, 15.4, 22.5, 16.9, 14.1 | 7.6, 22.0, 17.9, 22.0, 18.9 | 0.90 to 1.03 |
| Both at once; load average 60 to 110 | 94, 143, 483, 1,638, 86, 72 | 80, 111, 1,081, 1,343, 94, 92 | 0.98 to 1.05 |

The scraped run was worse in six pairs and better in five. The noise hides any effect below about 30%.
The better evidence is the request itself: 0.6 ms including the client, at 300,000 tracks as at 30,000.

## Rolling restart

`match-night --rolling-restart`, 40 relays, 6,000 tracks, seeds 1 to 3: 40 rotations and 40 drains in each
30 s run, with no gap and no violation. The worst delivery took 116, 183 and 245 ms, and 0.4 to 0.6% of
bytes were duplicates.

## Failures

- `trace` first reported "not published" for every track. It looked for a route from the origin, but at the
  origin itself the publisher's route names no origin.
- One opacity for all links made the core's links invisible at 2,000 relays. Each ring now has its own.
- The plot's newest second always looked best, because its slow joins had not finished. It now lags by 2 s.
- "Watch the track" subscribed to the previous track if it was clicked before the next poll. The browser
  test passed on 32 cores and caught this on 2.
