# A checker that knows only the trace

## Problem

A replay must say whether P1 to P6 held, for up to 10 million frames/s on up to 1,000 hosts that do
not talk to each other. Order and duplicates are easy. The hard part is absence: a gap notice, a
track that never starts and a missing tail are correct behind a long partition, and are bugs when a
second path existed.

## Decisions

| Question | Chosen | Rejected, by estimate; none of these was built |
|---|---|---|
| What was sent? | Times and payloads are a function of the trace. | Logs from publishers: at 16 B a frame, 30 s at full scale is 4.8 GB to collect. |
| Which epoch is this? | The first payload names its `publish` event. | A table from epochs to publications needs a channel between hosts. |
| Which tracks are covered? | Paths are sorted by segment, so a prefix is a range of indices. | An entry per covered track makes `/` cost 300,000 entries per subscriber. |
| Did a path exist? | Connected components after each fault, kept as changes per client. | Excusing any loss near a fault passes a lossy failover. |
| Was there capacity? | A fluid model of all live paths, in steps of 1 s. | Trusting the reason `overload` lets the product excuse itself. |
| Do two ends agree? | Each host keeps a few fingerprints per session; they must intersect. | One comparison fails whenever an ended route expires between two requests. |

Every absence becomes one value: when it was due, and until when it was missing. One function
decides whether that is excused, so the merge can apply it again for a fault that was unknown
during the run.

`cargo bench -p trackmesh-checker`, three runs on one core of a 32-core machine at load 20: a 325 MB
full-scale trace parses in 4.9 to 5.7 s and is indexed in 0.7 to 1.2 s; 1.7 to 4.7 million frames/s
are made and checked. String comparison and table look-ups led the profile, and JSON parsing did not,
so the parser was left on serde.

## Judging by the promises

An outside check found losses and duplicates that this checker passed. Its rules had been tuned until
the product passed them, so they described the product. They were rewritten from the list of what may
limit P1. Each row is a trace of two to four relays, replayed on wire version 2 with both checkers:

| Scenario | Old checker | New checker |
|---|---|---|
| S27, a 2 s track inside a 17 s break | passes | `unreported_track` |
| S28, an open group across a 13 s break | passes | `duplicate_frame`, 5 |
| S28, a second encoder for 0.8 s | passes | `duplicate_frame`, 25 |
| S29, a 12 s break | passes | `needless_gap`, groups 2 to 13 |
| S30, an edit at the start of a 5 s break | passes | `late_start`, group 7 for 2 |
| S32, a 0.2 s epoch at a 250 ms round trip, then a local one | passes | `event_out_of_order` |
| S32, a tail on a slow link | passes | passes, with 29 frames lost: the overload excuses them |
| S33, a crash during two cuts | has no such fault | `missing_tail`, for the subscriber behind the long cut |
| S34, transit relays killed in turn every 0.8 s | `needless_gap` | `silent_stall`; the paths are too brief to owe the groups |
| S34, every 2 s | passes | passes; this trace lost nothing |
| S37, encoders 200 ms apart and a 400 ms stall | passes | `wrong_source` |
| S38, a backup with a lower priority | has no such fault | `wrong_source` |
| S39, a subscriber's or a publisher's relay isolated for 15 s | passes | `needless_gap`, `false_end` |

Three changes of structure made the rules simple enough to be strict:

- The old checker derived from the trace alone when each epoch was required. That cannot be known after
  a fault, so it gave up there. The new one starts from the frames that are missing, and subtracts the
  deliveries of other sources that it saw. A lower source's delivery is itself a shortfall, which only a
  fault on the higher source's path excuses.
- "Near a fault" became "on a cheapest path", at two runs of Dijkstra's algorithm for each fault and
  relay, computed only when a shortfall asks. The second run ignores recoveries of the last 10 s,
  because traffic may still be on the detour.
- A gap is excused group by group, by the age of its frames when the path returns. The length of the
  break no longer appears in the rule.

A valid frame costs two more comparisons. Five alternating runs of the benchmark at load 50 took 1.0 to
5.2 s before and 1.2 to 3.6 s after, so any difference is below the noise.

## Capacity over all live paths

The first model excused everything near a cheapest link that was 80% full. It passed S40, where a second
path is idle, and the lost tail of S32. Whether multicast trees fit a set of capacities is NP-hard, so the
model now constructs a routing, and requires only what that routing delivers.

| Option | Result |
|---|---|
| A maximum flow for each subscriber | Not built. It ignores other subscribers' tracks, and so would require the impossible. |
| Least loaded paths in each step, first in, first out within a priority | Built. A bad choice leaves a backlog that repels the next step's tracks. But it requires a large track to be as punctual as small ones, and S42 requires the opposite. |
| The same, with the longer of that lag and the lag under fair queueing | Chosen. |

The usable share of a link rose from 80% to 90%, because S41 fills two paths to 83%. The first replays with
load-aware routing found two things. A split origin was reported as `duplicate_upstream`, because the admin
API did not show shares; it does now. And a subscriber whose only path with room ends at its fallback relay
lost 242 of 625 frames. That is a violation of P1, and the checker reports it.

## Wrong guesses

Random traces (small meshes of any shape, republished paths, ten-minute groups, kills, pauses, cuts,
delay and capacity limits) showed the first rules to be wrong in both directions.

Too weak:

- Two epochs that started together each excused the other, so losing both passed. The replacement
  now follows from the deliveries that took place.
- The cost of an edit counted only the direction of the routes. A flapping prefix then measured 1.9%
  of a snapshot, while resume cursors in the other direction cost 30%. With both directions counted
  and the relay fixed, it is 0.15 to 0.72% over six runs.

Too strict, because they demanded what D1 or D10 rule out:

- An older epoch was owed from the end of the younger one, even while the younger one's late frames
  were still being delivered.
- A gap was needless even if its groups belonged to a superseded epoch, or were older than the join.
- A join of an oversized group could begin with a gap, but could not have one after a local replay.
- An epoch could not be superseded after its last frame, although it is silent from then on.

330 more random traces, half of them with up to three sources of a path, tested the rewritten rules on
wire version 3. They were too weak once: a higher source could wait for a whole lower one and then play,
since no frame was missing. They were too strict four times:

- With three sources, the middle one was owed while the lowest was handing over to the highest.
- A frozen backup was owed while it was frozen.
- A main source that resumed after its backup had ended owed its whole burst, and not its newest group.
- A higher source that ended within 0.3 s had to displace a live one, although a live source beats an ended one.

The checker also disturbed what it measured. It runs on the subscriber's thread, and two of its
functions took a tenth of the replayer's CPU time in an edit storm. It now skips the search for
missing frames when coverage was shorter than the tolerance, and finds a path by hash. The gain was
not measured, because the machine was too noisy.

## Limits

- The checker cannot tell a broken relay from one that gets no CPU time. On a saturated machine the
  hubs of `restart-cascade` waited in the run queue 6 to 19 times as long as they ran, fell up to
  28 s behind, and were reported, correctly, as violating P1.
- Between relays, the 2 s stop is checked only for the last edits. Sampling every relay after every
  edit would disturb the run.
- A subscriber with `max_lag` may skip once it lags, even if another path is idle, because it asked to.
- A track that begins in a break that never ends needs no notice. The subscriber may never have heard
  of its origin, and a replay ends before the 60 s after which an origin is forgotten.
- Duplicate bytes are attributed to intervals between samples, so one fault on a relay's path excuses
  its duplicates from the first fault of the trace to 5 s after the last.
