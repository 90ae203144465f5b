# A track with two origins arrives once

Interest names origins and prefixes, never tracks. While a publisher feeds two origins, every relay at which their trees meet
therefore got each record twice. Figures are from the simulator's `two_origins` tests: 3 Mbit/s to two origins of one hub.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| A relay that has the publisher takes nothing from another origin | It leaves the hub's copy, which is half of the duplicates. During a move, the old origin's viewers would also freeze for the 375 ms between the publisher's last record and its close. |
| Remove the prefix from one origin's interest | A prefix set has no exclusions, and the origin's other tracks are needed. |
| Keep the nearer origin | It is free of cycles, but the nearer one can be the slow one. |
| Announce the second route as held | Relays pass that state on, to readers that have only this origin. |
| Stop and start messages | Two relays that stop each other's supplier would starve silently, and each way to lose a supplier needs its own start. |
| `PAUSE` as a lease that only new records renew (D15) | Chosen. It costs two optional messages, and removes no other rule. |

A stream that lags by 350 ms is paused at once. One that keeps up is what makes a publisher's move invisible to viewers, so it
is paused only after 4 s of duplicates, and is not reported.

The duplicates had a use: their lag was the evidence that kept a publisher on both origins (L8). A pause therefore repeats
`OVERLOAD`, and ends after 120 s to test the path. That alone failed seed 31370: only one direction had been slow, so the reports
kept two origins after the recovery, and the other direction carried duplicates. Ending such a pause after 1.5 s fixed that
seed, but not its kind: see seed 612923 below.

An origin to which the publisher returns sends old records that show no lag. A `PAUSE` of no duration skips them.

| Case | Without `PAUSE` | With it |
|---|---|---|
| The publisher leaves an origin whose link has 10 to 60% of the rate | 381 to 508 kB twice | At most 92 kB |
| That origin has a subscriber, so both stay in use; 70 s | 1.7 to 21.2% of all bytes | At most 0.56% |
| Both links of the publisher have 33 to 80%; 70 s | Up to 2.0% | At most 0.37%; up to 2.4% without the skip |
| Both origins' links have 33 to 80%; 70 s | 2.8 to 8.3% | Up to 2.2% |

The last row missed T5. Each of the publisher's futile trials makes both links race for the same records, for about 0.4 s
until the new one lags. A `FETCH` also cannot be withdrawn when the other stream overtakes it. Pausing the stream with
the longer lag at the first duplicate would end the race, but it would stop the faster link when the new one is slower. That
trades duplicates for loss, so it was not built. Pausing from a lag of 150 ms gave 1.2 to 2.7% against 1.1 to 2.4%, which is no gain.

Probes then left two moves (`client-probes.md`), which still gave up to 1.8%. A pause ended when the previous origin lost its
publisher, and its backlog then raced the new stream for seconds. That backlog now counts as a supplier while it is ahead: at most 0.68%.

## The failing seeds had other causes

The first guess was that all of them had the cause above. None had.

| Seeds | Cause | Change |
|---|---|---|
| 512228, 517668 | A new origin renames the partition, and a client's two relays say so at different times. In between, a redundant session counted as needed. The relays could not have prevented the duplicate: their edits were already in flight. | The difference counts only at the session's deadline, as for a standby. |
| 509395 | A subscriber's second session got a removal before the primary one had applied it. | Every active session gets every edit, and the first marker applies it. |
| Dense 2000954 | An edit crossed a withdrawal, and its listing waited for a failover until the cursor had expired. | The cursor stays while a listing is open, for at most one retention. |

## Seed 612923

A link recovered while one publisher's stream was paused. The pause repeated its reports, which reach every publisher of the
relay. Another publisher therefore kept two origins, and its stream had no lag, so it arrived twice for up to 120 s. The audio
beside a paused camera does the same while the link is still slow: 640 kB in 20 s, and now none.

| Option | Result |
|---|---|
| Let a report no longer renew those of the other origin (`handle_remote_overload`) | The seed passed. Four tests failed, two with needless gaps: the publisher left the fallback that remote viewers need. |
| End every pause on a link that has duplicates without lag | Not built. Audio passes a slow link without lag, so the camera would restart every 1.5 s. |
| Pause a stream without lag after 1.5 s, or 3.5 s | A publisher's trial can last longer. A viewer then waited 415 to 470 ms at its end, against a bound of 100 ms. |
| The same after 4 s | Chosen. It replaces the rule of seed 31370. |

The wait was first 1.2 s, because a stalled route counted as the other supplier. One cost remains. A publisher that leaves one
of two origins after over 4 s can delay a viewer by those 470 ms.

Seed 616163 has the same cause: a track that began after the link's recovery arrived twice for those 4 s. Once a source has had a pause
for 4 s, its other tracks are now paused at their first duplicate. The next section removes the cause.

The unshrunk seed also had a publisher whose records reached one origin sooner through the other. Its own copy was then the duplicate, which
started no pause. Such a duplicate now counts for the neighbour's stream, if the publisher has no lag.

## Probing a paused path

Reports kept a publisher on two origins for up to 120 s after a recovery. Meanwhile the first round trip of each new track arrived
twice, against P6. In 36 of 36 cases both origins were still in use 10 s after the recovery.

| Option | Result |
|---|---|
| Delete the repeated reports, and let the publisher probe | Not built. A client probes only standbys, against a throughput that it has measured itself. Only the relay knows the demand of all the paused streams. A publisher of e462f3f, which has no probes, would lose its evidence. |
| A probe that passes ends the pause | Not built. The second copy would run until the publisher's reports expire, 4 s later. |
| The relay probes the path, and a probe that passes ends only the reports | Chosen. One origin within 10 s in 36 of 36 cases, and no duplicate from the recovery on. |

Those seconds are the probe interval (2.5 s), the lifetime of a report (4 s), and the close. A false recovery moves a publisher, so the
probe must show 1.25 times the session's demand. It starts at 2 kB, and doubles while it passes, up to 500 ms of demand or 229 kB. Token buckets of
16 to 200 kB caused no move. One of 1 MB caused a failed return: two moves, 1.3 s of lag and no loss. Its path is then not probed until its reports have stopped for 30 s.

The tests found two more defects.

| Defect | Change | Before | After |
|---|---|---|---|
| A hub has no subscribers, so it reported none of its pauses, and they hid the lag from the edges. If the other origin's link became slow just after the recovery, the publisher closed the healthy origin. | Every relay reports its paused streams. | Lag for 4.7 to 5.9 s | Under 2 s |
| After 120 s a stream ran again, but the rule of seed 616163 paused it before it could lag. The reports ended, and the publisher left an origin that it needed. | That rule does not apply to such a trial. | 4 to 6 moves in 300 s, lag up to 2.6 s, duplicates up to 1.3% | No move, 31 ms, 0.88% |

Both changes were measured together. What remains:

- The close of the second origin delays a viewer once, by up to 529 ms with a keyframe on a link of twice its rate.
- From reading, not measured: the 120 s still apply where no probe passes. That is behind a relay of e462f3f, after a false recovery, and on
  a path with less than 1.25 times the demand of the whole session.
- Also not measured: a bottleneck that several sessions share can pass each relay's probe, and cause a failed return.

## Frame intervals longer than a lease

A lease lasted 750 ms from the `PAUSE`, and a run of duplicates ended after as long. While the publisher kept two origins, every frame
of a track with intervals of 0.8 to 32 s therefore arrived twice, at two relays. With 740 ms none did.

No fix is free: the second origin either sends a frame at once, or waits to learn whether the first has supplied it.

| Option | Result |
|---|---|
| A lease of the frame interval plus 750 ms | Not built. It needs an estimate, which irregular tracks defeat. |
| Idle time ends neither a run nor a lease, and the first withheld record waits at least half a lease for its renewal | Chosen. No duplicates at intervals of 0.74 to 15 s, with frames of 200 B and 50 kB. |

After idle time every chunk renews the lease for 250 ms, because the rest of a large frame would otherwise stay unconfirmed.

If the other origin fails just before a frame, that frame now takes up to 406 ms instead of 31 ms, and none is lost. The paused camera
beside it takes 421 to 761 ms. From reading, not measured: the wait recurs at each paused hop until the failed route is withdrawn, for
any track, and a sparse track still arrives twice where its renewal takes over 375 ms.

## The replay with a slow hub

With 42 relays, one of two replays of e462f3f had the violation. The duplicates came 12 s into a throttle of 15 s, at two adjacent
edges and at the healthy hub, which is the pattern of a publisher's move. The checker knew only the relays' path changes, and
treated a throttle as one instant. P6 allows duplicates during both.

Excusing the whole throttle would have been shorter, and weaker. The replayer instead records when a publisher activates a
standby session, and the checker accepts duplicates near that, only after the trace has imposed a limit.
