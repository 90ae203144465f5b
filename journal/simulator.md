# The simulator

## Problem

The protocol's rules for parking, expiry, gaps, overload, epochs and liveness all depend on timers, and
had no executable check. Their bugs need two or three events within a round trip of each other, which
runs on real processes rarely produce and never reproduce.

## Decisions

**Byte streams, not messages.** The network carries bytes through bounded send buffers and windows, so
the real framing, batching and backpressure run. A send buffer of one byte makes each message its own
batch, which puts an edit between any two messages of a listing.

**The scenario declares whether loss is allowed.** Deciding after the fact whether "a live path with
enough capacity" existed would need a second model of routing and of the cache. Instead the generator
builds five seeds in eight so that one does, and there any gap fails. The cost: in the other
three, a gap was checked for exactness only. That hid real losses; see "Judging by the promises".

**Liveness is checked continuously while the mesh is stable.** A check at the end alone would miss a
stall that a later edit or expiry happens to clear.

**A scenario is a list of independent actions.** A fault and its repair are one action, so every subset
is valid and greedy deletion shrinks a failure. Most shrank to a few actions.

**Duplicates are found on the wire.** The first version read the relay's own counter, which is the
product judging itself. Payloads are now slices of one random buffer, so 16 bytes identify one.

## What it found

The first scenarios passed 4,000 seeds, and the counters showed why: they reached 5 overload gaps. A
profile for overload, and tracks that end close to faults, gave 477 in 20,000 seeds and the first three
bugs below. Bugs fixed before the scripted scenarios existed are in the commit history.

| Bug | Found by |
|---|---|
| An epoch counted as silent compared with itself, and never started: a permanent black screen | 1 seed in 20,000 |
| An epoch that waited for its predecessor's tail skipped its first groups with no gap | 6 in 20,000 |
| On a slow link, `ACK` waited behind records and the receiver closed a working session | The log of the first |
| A restart behind a backlogged link was reported as two relays with one id | 3 in 100,000 |
| A slow reader got `expired` gaps into the middle of groups, and no frame for 20 groups | S10 |
| A newcomer to an oversized group got `expired` instead of `group_too_large` | S17 |
| A route took 463 bytes; tables doubled as they grew | T10 |

## Where the simulator was wrong

| Wrong assumption | Correction |
|---|---|
| A client with a reachable fallback has a live path | It stays with any relay that answers (L1), even an isolated one. `live_path` now keeps each running relay connected. |
| A covered epoch always starts at group 0 | Not one that was passed over, for half a retention, for an overlapping epoch (D10) |
| A lost track returns with a gap | Not if only its end record was missing |
| An ended track cannot be lost | Its publisher may stop while it has the only copy of the tail |
| A join starts near the newest group written | No relay knows a group whose first frame was lost before the origin |
| Timestamps order coverage and delivery | A slow reader applies several edits in one instant |

The session soak also grew by about 1.2 MB over 25,000 sessions. That was the simulator's own queue,
which kept a timer at infinity for each process.

## Deliberate bugs

Each was made alone in a scratch copy, and run against the 1,000 seeds of `cargo test`.

| Bug | Failing seeds | Most frequent violation |
|---|---|---|
| The requester cuts at the request, not at the marker | 898 | session closed with `protocol_violation` |
| Opposite unsent changes do not cancel | 536 | session closed with `unknown_prefix` |
| The subscriber's cut ignores the added prefixes | 801 | covered track ends as uncovered |
| Removing a prefix also drops the demand nested in it | 333 | track is stalled |
| A closed session keeps its demand | 177 | interest outlives its clients |
| The old upstream keeps the interest after a failover | 346 | interest outlives its clients |
| Routes are not held (E7) | 79 | interruption without a fault |
| `SYNCED` does not wait for upstreams | 516 | synced too early |
| An owed track starts at the newest group | 86 | start skips owed groups |
| A gap of several groups ends one group early | 24 | frame lost silently |
| A partial group counts as complete | 9 | frame lost silently |
| Fragments survive a gap | 4 | corrupt payload |
| The subscriber forgets finished and lost tracks | 22 | finished track restarts |
| The oldest epoch wins | 22 | older epoch is delivered; needless gap |
| The cache may reach twice its budget | 73 | cache exceeds its budget |
| Records expire at a quarter of retention | 5 | needless gap |
| An unusable neighbour never becomes usable again | 15 | live track is not started |
| Watchers list ended tracks | 206 | stale path is listed |
| A relay never frees a cursor | 976 | gauge leaks |
| A subscriber never releases a track | 987 | gauge leaks |
| A change of upstream does not wake blocked readers | 0; 20 of 10,000 | stopped track does not end |
| Resume cursors are ignored | 0 of 10,000 | `t5_` fails |
| `WITHDRAW` overtakes cached records | 0 of 10,000 | `s10_slow_subscriber_gets_the_cached_tail_of_a_withdrawn_track` fails |

Three survived the first attempt. Fragments that survive a gap needed fragmented keyframes on
high-bitrate tracks and small caches in clients. The last two only waste bytes after a fault, or lose
records where loss is allowed, so they got scripted tests. Listing the bugs also showed that nothing
checked a client's gauges or which epoch is delivered; both checks were added.

## Cost

The first scenarios took 17 ms of CPU a seed. High bitrates, and listings of 300 tracks in one seed of
100, raised that; on a machine loaded to twice its cores the final ones take 61 ms. The profile is flat
apart from the event heap, at 17%.

The session fuzzer ran 83 inputs a second for each job under AddressSanitizer. The protocol crate has no
`unsafe`, so it runs without the sanitizer, at 160 to 550. A scripted opening gives its peers routes.
It has found nothing, and has not been tested with deliberate bugs.

## A flushed publisher on a relay with the smallest cache

The oracle excused such a relay by its configuration. With no excuse at all, one of 30,000 seeds failed:
the relay was over its 256 KiB, and evicted the only copy of a group. That promise cannot be kept. Memory is
bounded, and a publisher that waited until no subscriber could need a record would take one retention to exit.
The excuse now begins only when the relay's `cache_bytes_evicted` is above 0.

## Judging by the promises

100,000 seeds passed while an outside check found lost tracks and repeated frames. The oracle had been
fitted to the product: three of the corrections in "Where the simulator was wrong" (the isolated relay, the
epoch passed over, the lost tail) describe what wire version 2 did, and nothing that physics forces.

The oracle now records when each link worked and each process ran, and asks for each lost group whether a
chain of links was up for long enough to carry it from a process that held it. The feared second model of
routing was not needed: a live path is any chain, so a breadth-first search over the link history decides it.

Version 2 (`bcebaca`) fails 2,104 of seeds 0 to 9,999. A seed stops at its first violation, so the rare kinds
are undercounted. Version 2 has no ranks, which explains the three rows about them.

| Violation | Seeds | Meaning |
|---|---|---|
| restart repeats frames | 522 | An epoch returns at the start of a group that was partly delivered |
| live epoch is superseded needlessly | 482 | Rank |
| live epoch is skipped | 330 | `TrackSkipped` for a source that may still be needed |
| start skips required groups | 259 | Groups published more than 1 s after an edit are never mentioned |
| lower rank is delivered | 177 | Rank |
| unselected backup is forwarded | 156 | Rank |
| needless loss | 63 | `lost` although a live path existed |
| needless gap | 32 | A gap includes groups that had not expired |
| duplicate bytes without a path change | 32 | In the one examined, a publisher's former origin sent its copy to a later join |
| stall without a notice | 11 | |
| required track is missed | 10 | |
| epoch lost silently | 9 | |
| event after a skip | 8 | |
| ended epoch follows a later one | 4 | |
| stalled source is delivered | 4 | |
| start at an unwritten group | 3 | |
| interruption without a fault | 1 | The oracle's mistake: it did not count the exit of a draining relay as a fault |

### What it found in wire version 3

| Bug | Seeds |
|---|---|
| An origin that dropped its last claim counted as lost | 62% |
| An ended epoch waited forever behind a live but idle one, with no event | 5 in 2,000 |
| A live backup was skipped after the subscriber's own break | 4 in 2,000 |
| A former origin forwarded a stalled track a second time | 6 in 20,000 |
| An ended track that was older than the edit started 10 s later, with a gap | 5 in 20,000 |
| A source that froze during a break counted as sending on its new session, and displaced its backup | 3 in 20,000 |
| A standby session kept a removed prefix until the slow primary session answered | 2 in 20,000 |
| A hold outlived the session that caused it: a permanent black screen | 1 in 20,000 |
| A track expired while its announcement waited for a slow reader | 1 in 20,000 |
| With a skew of seconds, a short epoch was skipped as earlier than its predecessor | 5 in 15,000 |

Gaps at publishers with the smallest cache were first blamed on the order of eviction. Changing it fixed few of
them: segments of 64 KiB filled 256 KiB with 66 KB of payload.

The oracle was wrong where it demanded what no process can know:

| Demand | Why it cannot hold |
|---|---|
| Only a stopped epoch is skipped | To an origin, a publisher that is away for a retention has stopped. If it returns, P1 requires it to play. |
| Two sources play in their true order | Skew and a delayed announcement look the same. |
| A source with one frame stalls | It may be a catalog. |
| Duplicates end 3.5 s after a publisher changes origin | The change reaches a relay only when that next activates the route. |

## Deliberate bugs in wire version 3

The oracle gained excuses while it was adapted to version 3, so both lists of bugs were planted again. One
build of `642aedf`, with the changes of `94f1b16` to the code, selected a bug by an environment variable. The seed
numbers apply only to that build. Each named seed passes without its bug.

| Bug of version 3 | Of seeds 0 to 999 | Other seeds | Violation |
|---|---|---|---|
| A dropped claim counts as a lost origin | 73 of the first 100 | | gauge `recalls` leaks |
| An ended epoch waits behind an idle one | 1 | 1267, 1577 | epoch lost silently |
| A live backup is skipped after a break | 1 | 1871 | live epoch is skipped |
| A former origin forwards a stalled track | 0 | 6679 | duplicate bytes without a path change |
| An old ended track starts late | 0 | 7136, 7741, 7767 | needless gap; interruption without a fault |
| A frozen source counts as sending on a new session | 0 | 8682, 9189, 16278 | stalled source is delivered |
| A standby session keeps a removed prefix | 0 | 12846 | interest outlives its clients |
| A hold outlives its session | 0 | 15751 | synced too early |
| A track expires before its announcement | 0 | 18793 | epoch lost silently |
| A skew of seconds skips an epoch | 0 | 23445, 24081; none below 20,000 | needless skip |

The oracle detected all ten, but seven needed more than the 1,000 seeds of `cargo test`, and the 110 fastest scripted tests
detected none of those seven. Each bug therefore has a test in `rare_cases::`. They were written again from their
descriptions into one build of `aef8ec5`, and each failed exactly its own test of that module.

| Bug | Change | Of seeds 0 to 999 | Test |
|---|---|---|---|
| A dropped claim counts as a lost origin | `has_dropped_claims` is ignored | 736 | `drops_its_last_claim` |
| An ended epoch waits behind an idle one | No `pass_over_concurrent_epoch` | 25 | `ends_behind_an_idle_one` |
| A live backup is skipped after a break | Every skip is stored as final | 1 | `backup_that_never_started` |
| A former origin forwards a stalled track | A stalled route is no other publisher, and a detached one starts at its join point | 0 | `former_origin` |
| An old ended track starts late | `insert_subscription` ignores it | 0 | `ends_while_the_edit_is_in_flight` |
| A frozen source counts as sending on a new session | A publisher announces no stall | 0 | `frozen_source_stays_stalled` |
| A standby session keeps a removed prefix | It follows the applied set | 0 | `second_session_drops_a_prefix` |
| A hold outlives its session | `needs_refresh` ignores other epochs | 1 | `hold_ends_with_the_session` |
| A track expires before its announcement | The queued announcement is dropped | 0 | `expires_before_its_announcement` |
| A skew of seconds skips an epoch | `precedes` trusts clocks within 10 s | 0 | `source_with_a_slow_clock` |

Of the 23 bugs in "Deliberate bugs", seeds 0 to 99 detect 19. Fragments that survive a gap, and readers that are not
woken, each fail 2 of 1,000 seeds. Ignored resume cursors fail two tests in `failover::`.

`WITHDRAW` that overtakes cached records passed 1,000 seeds and its scripted test. A crashed publisher's route now stays
detached for longer than that test's backlog lasts. `slow_subscriber_gets_the_cached_tail_of_a_crashed_origin` crashes
the origin instead, and gets 21 of 50 frames with the bug.
