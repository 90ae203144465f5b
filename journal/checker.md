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
| Was there capacity? | A fluid model of the cheapest paths, in steps of 1 s. | Trusting the reason `overload` lets the product excuse itself. |
| Do two ends agree? | Each host keeps a few fingerprints per session; they must intersect. | One comparison fails whenever an ended route expires between two requests. |

Every absence becomes one value: when it was due, and until when it was missing. One function
decides whether that is excused, so the merge can apply it again for a fault that was unknown
during the run.

`cargo bench -p trackmesh-checker`, three runs on one core of a 32-core machine at load 20: a 325 MB
full-scale trace parses in 4.9 to 5.7 s and is indexed in 0.7 to 1.2 s; 1.7 to 4.7 million frames/s
are made and checked. String comparison and table look-ups led the profile, and JSON parsing did not,
so the parser was left on serde.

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
- Ages exclude transit time, so a queue can make the older of two epochs look younger. Beyond 100 ms
  plus a round trip, choosing the older one is reported. One random trace with epochs 301 ms apart on
  a congested mesh failed once in a way that fits this, and passed when it was run again.
