# How often sessions send heartbeats

## Problem

Every session sent four `ACK`s a second in each direction, and each tick scanned all sessions twice. An idle session cost its relay
100 to 170 µs a second, so 14,900 took 1.5 cores, and every viewer has a standby. Under overload the same timers did harm:
a client closed a session that was 2 s late and dialled again, and the handshake made the others later.

## Decision

**The receiver asks.** Only it knows how soon it must notice silence, and that changes with each edit, so the interval is a message and not a
parameter of `HELLO`. Relaxing has no race, since the receiver relaxes first. To tighten, it sends `PING` too, and expects the answer a round trip later.
A session that is used after it has died is therefore unusable after 500 ms and a round trip, which is sooner than an active one.

- An idle or standby session has 4 s. The listener answers the dialler's heartbeat, so both share a wake-up, and the `CLOCK` has a fresh round trip.
- A subscriber of a relay with over 64 sessions has 1 s. It returns to 250 ms by itself when it sees a delay, which the send window needs.
- Standbys are checked together, as soon as the active session is 50 ms late or lags. One at a time, each dead standby would add 500 ms.
- Each session has its own time in a timing wheel. With up to 64 sessions the wheel has one tick for each heartbeat, because there wake-ups are the cost.
  With more it has eight, and an `ACK` joins any write of the last 90 ms before it is due.
- A check that runs late and finds a timeout is repeated once, after the input that has waited as long.
- A client waits 4.5 s, not 2, for `HELLO`, and for a relay that has reported a shortage of CPU. The session is still unusable after 750 ms, so no failover is slower.

## What failed

| Attempt | Result |
|---|---|
| 1 s for every subscriber | A relay closed a silent one after 2.75 s and not 2, and the estimate of a suspension lost up to 1 s. On a small relay it saves three reads beside 25 to 60 writes, so it now needs 64 sessions. The `small-slices` seeds lower that to 3. |
| 5 s for an idle session | A half-open one closed 6.75 s after its fault, and the simulator requires a stable mesh after 6 s. Closing sooner after a missed heartbeat would let a pause of 1 s close standbys. |
| A period of exactly 250 ms | Four scenarios on full links failed in that build. We suspect the phase: with groups of 1 and 2 s, every `CLOCK` meets the same part of a keyframe's queue. The periods are again 248, 246 and 234 ms. |
| Checking a standby only at its activation | The answer to the `PING` shortened the gap before the first late `ACK`. With a small socket buffer that gap is the only sign that the client's own link is full, and a client stayed on it for 25 s. |
| Per-session schedules without the longer timeouts | With 14,900 viewers on one core, joins kept some sessions waiting for 2 s: 8,783 closed before any fault, 19,521 handshakes timed out, and 8,537 tracks were lost. With 5 s, none closed or was lost. |

Several scenarios of moves for lag pass by a small margin, and depend on the phase of heartbeats: `pause_of_all_relays_moves_nothing`,
`send_window_bounds_the_lag_on_a_very_slow_link`, `subscribers_settle_on_two_edges_whose_uplinks_each_carry_just_over_half` and `token_bucket_on_a_paused_link_causes_no_flapping`.
Each failed with some other period or phase. No bound was changed: the periods, and the restart of the phase after a stall, are those from before.

## Links without interest

An edge with 20 hubs uses only some, and an idle full-size mesh sent 2.8 million segments a second. The message and the check on use work for links unchanged, but their silence has other readers:
partitions (L5), a publisher's isolation (D9) and hold-downs. So:

- Only a relay with over 8 links relaxes any. The `small-slices` seeds lower that to 2.
- It keeps one link at 250 ms, and so notices its isolation within 1.1 s, not 4.5.
- If that link, or one with its requests, is late, it checks all links at once. With five of ten hubs frozen, a viewer stalls for at most 1.15 s in the simulator.
- A hub without publishers asks 1 s of a neighbour that only reads from it, as of a subscriber.

The first design also made a routing change, or any late link, restore all heartbeats. It was not built: on a hub with 400 links one is always late.
The cost is that an idle link's silent failure is found only at its next use, which then takes 500 ms and a round trip. The gain by itself was not measured.

## Over 1,024 sessions

Such a relay doubles its intervals, and a peer that is asked for a doubled one asks the same. No simulated mesh of the seeds is that large, so their 6 s still hold.
A session keeps a doubled interval when the count falls, because tightening costs a `PING`. `report_health` visits the clients once a second unless the relay's health has changed.
Only the token that expires first is polled for a step of the wall clock, in place of one timer for each session and second.

With 14,900 idle sessions on one core, over 16 s, `7183802b` used 0.19 cores and these changes 0.08: **12.8 and 5.4 µs a second for a session**, in one run each on a busy Xeon.
No restart lost a frame. On two cores, the resume p99 was 2.6, 3.1 and 3.5 s before worker threads, and 4.0 and 5.6 s with them, so **T20's 3 s is missed**. On one core it was 6.0 s.
The machine was busy, and the runs did not alternate.

## Results of the first version

`edge_sessions.py sessions=14900 fps=25 cores=1` on a busy 32-core machine, one run of each. They guide, and are no benchmark.

| | Before | After |
|---|---|---|
| Idle, in cores | 0.98, which is saturation | 0.31 to 0.36, or 21 to 24 µs a second for a session |
| A restart | Thousands of tracks `lost` in earlier runs | No loss, and a resume p99 of 5.9 s |

That missed T20's 15 µs. The idle profile was flat, and half of it was the kernel, so only fewer heartbeats could help.
