# Who decides a `PrefixGap`

A relay guessed a subscriber's past from its own uptime. It kept outages, stop times, expiries and a queue of gaps in four
tables, which disagreed. It now keeps one history for each origin, and a gap is a function of that history and of the
time since which a receiver has lacked the origin.

## Causes

The tests are in `prefix_gaps.rs`, `recalls.rs` and `rare_cases.rs`. The counts are their failing cases at e462f3f.

| Symptom | Cause | Now | Failed |
|---|---|---|---|
| False gap: seeds 132818, 133874, 219243, 504353 | An `EXPIRY` for an origin that had been unreachable for 1 s counted as its loss. | A loss counts after one retention, unless the origin returns. | 18 of 20 |
| False gap: seed 118607 | `ORIGIN_STOP` was flooded while a link was down. The stop was then dated by the next process's first claim. | A new link gets the recent stops. | 2 of 2 |
| False gap in a rolling restart | A hub that exited took its own `shutdown` for that of a draining origin, whose true stop was then ignored. Also the first cause. | Only the peer's `CLOSE` counts. | 33 of 108 |
| False gap after a crash | Relays cannot tell a crash from a partition. | `ORIGIN_RESET` | 14 of 14 |
| Silence if all relays of a partition restart | A new process assumed that it shared the sender's partition. | `LAST_PARTITION` | 108 of 108 |
| Silence if a subscriber leaves a long partition | The same assumption, of a subscriber | `LAST_PARTITION` | 2 of 2 |
| Silence if an origin claims again in a break | Its old demand remained for 60 s, so the new claim caused no recall. | Every return causes one. | 3 of 6 |
| Silence: seed 620991 | A stalled epoch with a record every 1.7 s extended its tail timeout without end. | The ended epoch behind it is skipped. | 3 of 3 |

No log of the original rolling restart remains. Its cause is inferred from the scripted one.

## Seeds 132101 and 202183 lost nothing

Both fail at 415e94f and pass from a137be3. In each, the subscriber gets `TrackStarted`, the only frame and `finished`. Edits that
were requested before the epoch began then remove and add its prefix, and the oracle required the epoch again.
a137be3 corrected that for seed 107141.

## Options

| Option | Result |
|---|---|
| The subscriber keeps every origin's history | Not built. It needs 2,000 origins on each session, and earlier subscribers still need `PREFIX_GAP`, so no relay code could go. |
| The subscriber names one origin of its partition | Chosen. Partitions have disjoint origins, so one suffices. |
| No `LAST_PARTITION` | 54 cases of three tests lose a clip silently. |
| No `ORIGIN_RESET` | All 14 crash cases have a false gap. |
| No gap for any origin whose claims have moved | Not built. It loses the clip of a second publisher on a partitioned origin. |
| `ORIGIN_RESET` after a timeout too | Not built, for the same reason: a power loss and a cut cable look alike. |

The code was expected to shrink. It grew from 509 to about 750 lines.

## What a random test found

The seeds are too short for a tombstone to expire. A temporary test ran 20 steps of cuts, crashes, power losses and drains on 3 to 6
relays, with three subscribers.

| Faults | Counted | e462f3f | First version | Second |
|---|---|--:|--:|--:|
| One at a time, under 3 s; 500 runs | Subscribers with a gap | 85 | 26 | 0 |
| Two at a time, short; 500 runs | Subscribers with a gap | 140 | 55 | 30 |
| Steps of up to 350 s, with clips whose publishers crash; 1,000 runs | Clips without a notice, for each subscriber | 23 | 18 | 18 |

The first version trusted that a new relay hears of every origin. It gets no path to one that has just failed, so it
later took that origin for one of another partition. Such an origin is now sent as an `EXPIRY` with `lifetime` zero, for which
e462f3f reports no gap. One of the 18 was the origin that claims again, which was fixed afterwards. In the fault lists of the
others, the clip's relay is cut off, and it stops before a surviving relay can pass on its claim.

## What counts as a crash

This design lost clips silently, and 0.5.0 removed it: every crash now causes a gap ([209](bugs/bug-209-silent-clips.md), [816](bugs/bug-816-crash-behind-shared-address.md)).

One publisher's reset was too little evidence. A relay now sends `PUBLISHER_COUNT`, and a publisher sends `ORIGIN_RESET` only
when its redial is refused. A lost origin causes no gap only if that many publishers have reported. The count includes standby
sessions, and a departed publisher until a neighbour has acknowledged later output. The tests are in `origin_crashes.rs`, and
the last is in `prefix_gaps.rs`. The counts are their failing cases before the fix.

| Symptom | Cause | Failed |
|---|---|---|
| Silence after resets cut an origin from all relays and from one publisher | A reset counted as a crash. | 12 of 36 |
| Silence if a publisher stops on a cut-off origin, which crashes within 5 s | The other publisher's report covered its claim. | 10 of 18 |
| False gap after a crash | A tombstone's claim, which no publisher makes again, counted as a missing publisher. | 12 of 12 |
| Silence at an edge that restarts during an origin's outage | Its router had no origin to forget. A relay that forgets one now floods `EXPIRY`. | 68 of 160 |
| False gap after an origin restarts with its only neighbour | A successor that appeared in the grace period was not recognised. | 2 of 8 |
| False gap: seed 636691 | A relay that resumed from a pause reported a contact of age zero, which overrode a known stop. | 18 of 20 |

| Option | Result |
|---|---|
| Refused redials, with no count | Not built. A firewall's reject rule or a stopped proxy also refuses, and hides a second publisher. |
| The count, with resets or timeouts | Not built. It hides a publisher that connects after the cut. |
| The restarted edge forgets the origin on a timer of its own | Passed 174 of 176 cases. By reading, an e462f3f hub sends it losses without their stops, so a rolling upgrade would cause gaps. |

The code grew again. The only rule that deletes code is to have no `ORIGIN_RESET`, and every crash then causes a gap.

## What no survivor can decide

A notice depends only on what the surviving nodes have received. Two histories in which that is equal get the same notice.

| No loss | A loss, with the same input at every survivor | Notice |
|---|---|---|
| An origin loses power, or is paused until it is killed or for over 60 s. | It is cut off at that moment, takes a clip from a new publisher, and both stop. | `PrefixGap`, which P4 requires in the second. `power_loss_is_indistinguishable_from_a_partition_that_loses_a_clip` runs both. |
| An origin crashes, and all its publishers survive. | A firewall cuts it from all relays and refuses all its publishers. A new publisher writes a clip, and both stop. | None. Otherwise no crash could be free of a gap. |
| A relay with no claim in a subscriber's interest loses power, or never starts. | It is cut off, takes a clip within that interest, and stops with the publisher. | None. For a relay that never had a link, a notice would be due in a run with no fault. |

A paused origin that resumes within 60 s has its tombstones, and causes no gap (`paused_origin_that_resumes_causes_no_gap`).

In the last row, a gap for `/` would cover the relays that have had a link. Every subscriber of the mesh would then get one when any
edge is down for 5 s, which the oracle refuses. A gap for `/` only for lost origins is within the oracle's rule. It was not built: it
alarms the whole mesh whenever an encoder fails with its origin, and still misses a relay's first clip.

## What remains

- The histories of the last two rows.
- An e462f3f origin sends no count and such a publisher no report, so a crash that involves either causes a gap.
- The restart of a whole partition needs the new version at the subscriber and its relay. Three other breaks gave a notice in all 16 mixes
  of four real relays, to subscribers of both versions.
