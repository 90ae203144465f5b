# Wire version 3

**Problem.** The promise check failed 16 cases of loss, duplicates and order, and the stricter oracle failed thousands of
seeds (`simulator.md`). Nearly all came from one end guessing, from a timer, what the other end knew.

## Timing rules

A rule counts here if a duration decides *what happened*. Retention, the failure detector, the grace period and other
limits on waiting only decide when to give up.

| Version 2 (13) | The fact in version 3 |
|---|---|
| Order from age; the 50 ms tie rule | Rank and start time, and an age with a measured bound on its error |
| Five tail timeouts | The end and `end_seq` overtake the backlog, and `NOT_CACHED` says that no cache has the tail. |
| The 500 ms start delay | An earlier epoch starts first. After a later one, it starts once its publisher answers a probe. |
| 5 s until a waiting epoch is skipped | In part, that it is held |
| Each viewer's silence test | The origin's state |
| 2 s until an origin declares records lost | `NOT_CACHED`, for one reader |
| The publisher's 2 s waits, with the 100 ms resend and the backfill by session age | `FLUSH` and `CONFIRM` |
| The client's alternating close timeouts | Standby sessions, and `PARTITION` |

This page first counted 6 rules in version 3, from the design. A count from the code gave 16, which is more than version 2
had. Five have since been replaced by facts (`epoch-selection.md`), and these 11 remain:

| | Duration | What it decides |
|---|---|---|
| 1 | 500 ms beside a greater epoch | A live or stalled epoch is concurrent, and its end is not in flight. |
| 2 | A record of the delivered epoch from 500 ms later, or 5 s | A waiting or held epoch is concurrent. |
| 3 | 500 ms after an epoch's withdrawal | Its successor is not about to be withdrawn too. |
| 4 | 500 ms without progress in an expired tail | No cache has the rest. |
| 5 | 450 ms and three intervals of silence; 0.8 to 2.5 s of records | A source has stalled; it has recovered. |
| 6 | Three probes, 1 s apart | A source without a history has stalled. |
| 7 | 1 s before a track that has been live for 500 ms is held | Its subscribers have switched. |
| 8 | 750 ms from an edit to an announcement | The join point may be too late, so the start is sought. |
| 9 | 750 ms or 1.5 s before `CONFIRM` | A claim has drawn all its interest. |
| 10 | 750 ms before a client changes its sessions | Two relays agree on their partition, or disagree. |
| 11 | 1.5 s from a relay's start | Its neighbours have redialled, so its listings are complete. |

The protocol has slightly fewer such rules, but it is not shorter: sources, confirmations and tombstones are new duties.

## Where the design changed

- **No versioned state or fencing token.** A publisher can have two active sessions. When it closes the newer one, that
  origin says *detached* with the higher session number, while the older one is right to say *live*. The highest state
  wins instead, and each route's changes are already in order.
- **Tombstones are a query, not a parameter of an edit.** A relay that already covers a prefix sends no edit upstream, so
  the parameter would stop at the first such relay. Queries carry their return path, so relays keep no state for them.
  `SEEK` and `ABSENCE` use the same mechanism.
- **The first retained `seq` is in `POSITION`,** since in `ANNOUNCE` it would be stale within a second.
- **A class is the high byte of the origin.** Every table keyed by origin then works for classes unchanged, which removed
  the second forwarder and the copying of tracks into it.
- **Standby sessions are always open.** Opening one on demand needs a sign of the partition, and there is none when an
  origin and its hub are cut off from relays that publish nothing: routing changes on the other side only. Flooding each
  lost link would make every client dial on each failure. On-demand sessions were therefore not built or measured. An idle
  session announces nothing, so it adds heartbeats but no origin.
- **A publisher's second session is not held.** It is active only while the two origins cannot see each other, and
  for 750 ms more.
- **A subscriber's request does not lift a hold.** An origin that sees the main source shares a partition with it, and so does
  every subscriber that sees the backup. Fetches of a held track are answered.

## Wrong guesses

- Holding a running backup as soon as the main source appeared would freeze the picture during the subscriber's 500 ms
  wait. Holding every backup a second late let a recovering one play briefly. Only a track that has been live waits.
- An origin whose last claim expires retracts its path, which looked like a lost origin and caused a `prefix_gap` in 60%
  of seeds. `RETRACT` now says so.
- Skipping a backup that had had no route for one retention made a live epoch final. Only its tombstone can say that it ended.
- Counting a lost neighbour's interest at the close missed one-way cuts, where the neighbour removes it first, and breaks
  one hop further. Hence `ABSENCE`.
