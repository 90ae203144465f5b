# Which hop made a join slow

## Problem

At full size, cold joins had a p99 of 451 ms above their round trip even on the hosts that lost no CPU. One slow relay delays everyone behind it, and no report said which.

## First step: what the subscriber sees

The replay report divides the slowest 1% of joins at two events that every subscriber has, so it needs no message and costs the relays nothing.

| Wait | Points to |
|---|---|
| Edit to marker | The subscriber's thread, its link or its own relay. A marker never waits for an upstream. |
| Marker to first frame | The edits on their way to a relay that has the track, and the open group on its way back |
| First frame to the newest group | A live stream that lags somewhere between the origin and the edge |

That cannot tell the hubs of one path apart, and operators do not get it.

## Each relay times its own hop

| Option | Why not |
|---|---|
| A trace id and timestamps in `EDIT` and `ANNOUNCE` | Relays merge the demand of many viewers into one edit, and batch it, so an id has to be kept for each prefix. A sample must be chosen before it is known to be slow, so 1% sampling finds 1% of the slowest. |
| A probe along the path, as `trackmesh trace` does | It measures the queues of a later moment, and a goal lasts a second. |
| The upstream's stages in an optional message after each `SYNCED` | The edge would have whole paths, and nothing would be crawled. It adds bytes to every join on every link, and a worker would need its core's state. |
| **Local spans, joined afterwards** | Chosen. No wire change, so it works in a mesh of mixed versions. |

A *span* is one added prefix on one session, from `EDIT` to `SYNCED`. A relay has those that it serves and those that it requests, and no reference between them. [The manual](../docs/operations.md#trace---slow-joins) has the stages.

The first design had seven times in each span, two of them from the driver. Two are enough:

- **`SYNCED` in place of the first record.** There is exactly one for each session, scope and prefix, so nothing is done for each track. What follows it is the subscriber's `first_frame` stage.
- **No read or write time from the driver.** A starved relay's input waits in the socket, before any thread reads it, so `read_at` would have missed the commonest cause. The time between one relay's encoding and the next one's decoding is a stage, less half of the round trip.
  It belongs to the receiver, whose thread's load says whether it was busy or starved.
- **Wall clocks divide a link's time between its two directions.** Every stage is clamped to the enclosing span, so an offset changes no total.
- **Spans are paired when they are read**, outside the lock: a served span waited for the last overlapping request that ended within it. `(peer, edit_id, prefix)` then finds the upstream's span.

Open served spans are in the responder, because a session changes threads. Ended ones are in each thread's `Context`, and a worker lends its history to the core during an exclusive section.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Keeping only the 16 slowest spans of each second | On paper: the fast hop behind a slow link is missing, so the link's direction is unknown. Across an ocean every cold span is slow. | All spans of the last 45 s, up to 16,384 |
| A ring bounded only by count | Three memory tests failed: a quiet relay grew for hours. | Expiry by age too |
| The session's round trip | It is measured once, at the handshake, so a starved host's delay counted as `link`. | The fastest marker |
| Looking for a failed upstream among the requests that had ended | A frozen hub keeps its interest (R8), so its request was still open, and the edge was blamed for 628 ms. | Open requests count. |
| A scheduled read 1 s after the trace | A replay on one machine can finish sooner, and every join was `untimed`. The test had used two hosts. | The shard awaits it. |

A host cannot know which of its joins are among the slowest 1% of all. Each bucket of black-screen time therefore keeps the 128 joins with the lowest hash, which merges in any order, and the report weights them by the bucket's count.

## Accuracy and cost

In the simulator, a pause of 300 ms at each relay of a chain, in either direction, gives that relay and stage over 270 ms. With 3 of 60 real relays stopped for 60% of the time, those three had 153 of the 163 ms that the slowest 1% spent beyond their links.

The functions of `join_timing` had 0.10% of the relays' profile samples in a match night of 80 relays, and 0.13% on a one-core hub with 1,500 viewers and 1,470 edits a second.
That omits the inlined hooks, and one allocation for each edit. I made no run without the code.

At full size, 0.9 of the 956 ms of the mean slow join were `untimed`. [The table](slow-hosts.md#at-full-size) is with the reaction that it led to.

## Not covered

- `first_frame` and `newest_group` name no relay. They are large when the live stream lags or the subscriber's own thread is starved.
- `no_answer` does not tell a failed upstream from one that the relay has left for lag or for its cost.
- A prefix with several origins is followed to the one that answered last, which may not be that of the track.
- There is no histogram of the stages in `/metrics`.
