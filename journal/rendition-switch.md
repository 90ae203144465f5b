# Switching renditions at a group boundary

## Problem

An application changed renditions with one edit. The old track stopped at the marker, and the new one began with its whole open group: up to a second of old frames, as a
burst, on a link that was usually the reason for the change. Two edits avoid the black frame but not the burst, and leave the application to discard frames.

## Options

| Option | Verdict |
|---|---|
| A `SWITCH` message, with the relay cutting both cursors | Not built. It alone keeps the new track's open group off the last link. It needs a negotiated message, a state on the relay that a failover must rebuild, and a rule for clients whose tracks are split between two relays. |
| A helper above `Subscriber`, in the async library | Not built. The simulator could not run it. |
| **Two ordinary edits and a filter of events, in the state machine** | Built: `subscriber/track_switch.rs`. Relays see nothing new, so it works with old relays, across failovers and with split interest. |

The filter adds the new track with an internal edit (`edit_id` 0), hides its events, and at its first group after the one that was open at the announcement reports `Switched`,
ends the old track, starts the new one, and removes the old prefix with a second internal edit. It is a `Box` that exists only during a switch, so other subscribers pay one branch.

The cost is bandwidth: the link carries the new track's open group, and both tracks until one round trip after the boundary. On a link that is already too slow, a plain edit frees it sooner.
The next step would be a flag on the added prefix that starts its cursor at the next group. The filter would not change.

## What the simulator found

`--switches` adds runs of switches and of edits that keep the current set, from a generator of its own. The oracle treats `Switched` as an edit at that instant, so every check of P1 to P4 applies to both tracks
unchanged. For P3 and P6 the new track counts as demand from the request until the outcome. It also checks that nothing comes between `Switched` and the first frame, and that each failure has its cause.

- The first generator drew any target. In 600 seeds 346 switches completed and 17,502 were refused as overlapping. With targets outside the current set, 2,000 seeds have 2,134, and every reason for a failure but `too_many_prefixes`.
- 31 of the first 600 seeds failed because the oracle counted the target of a refused switch as taken. That was the oracle's error.
- **Seed 1227 was a real bug.** A hidden epoch was superseded, and returned after the switch at frame 2 of a group, whose start the application had never had. The filter now removes and adds the new track again when a hidden epoch ends as superseded or lost.
- Seeds 1000 to 3999 then had one failure, 1320: a `TrackInterrupted` 12 s after a slow relay has recovered, on an unrelated track. It also fails with two plain edits in place of the switch:
  `trackmesh-sim --load journal/failing-scenarios/false-interruption-1320.ron`. Its cause is not known.

No test covers a switch that a narrower token cancels.
