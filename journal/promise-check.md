# A promise check that shares nothing with the product

## Problem

Release 0.3.0 passed its own checker and simulator, and still lost, repeated and failed to report frames
on real processes. The new check was written by a model that read the six promises, the list of known
failures, the user manuals and the protocol page, but not `docs/guarantees.md` or the source of the
protocol, checker or simulator crates.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Where are the assertions? | In one judge; a case is only data. | Assertions in each case drift toward what the product does. |
| Which frame is this? | The payload names its publication and index, and the rest is seeded by them. | Trusting the product's epoch and group numbers. |
| Was there a live path? | Each link has a set of working times, shortened by a handshake and a fetch. Reachability is a fixed point over those sets. | Connectivity at each instant, which counts a sequence of short-lived paths as one path. |
| Was there capacity? | A queue served at the maximum flow over all paths. | The widest single path, which excuses leaving a second path idle. |
| No leftover processes | One process group, whose leader is a shell that kills it when a pipe closes. Checked with SIGINT and SIGKILL while relays were stopped. | Destructors do not run on abort; `PR_SET_PDEATHSIG` needs `unsafe`. |
| Ports across restarts | A bound socket that does not listen reserves each port. A proxy closes its port while its relay is dead. | Accepting and resetting, which changes how fast peers redial. |

## Wrong guesses

- The first capacity model gave each frame its own FIFO delay. On an overloaded link it demanded 40 early
  frames of the largest track, which a fair scheduler rightly serves last. A frame now gets the longest
  delay of its busy period.
- The first P6 rule assumed that paths change only at faults. On 24 relays, paths were still settling
  just after publishers appeared, with up to 1,600 duplicate bytes at a relay. P6 allows that. The rule now
  excuses 0.5 s after a counted upstream change, and in return also applies between and after faults.
- Listing one track at an origin with 300,000 stalled a bystander for 0.01 s. Listing all of them stalls it
  for 0.48 s. That breaks no promise, so the case passes and the stall is only printed.
- Three huge interest sets held for 16 s caused a loss in one run of two, and otherwise a stall of 9 s. They
  are now held for 24 s.
- Beside 200 idle epochs for 22 s, a bystander lagged by 13 to 17 s and failed in one run of two. The case
  now lasts 40 s.
- A subscriber whose two relays are silent in turn lost nothing with 250 ms on its own links alone. With
  250 ms on the relays' links too, it loses 13 to 45%.
- Three variants of `isolation-many-parked-epochs` did not provoke the oversized `UNPARK`. The case passes
  on 0.3.0, so it is no evidence that this bug is fixed.

## Does the judge see anything?

Each rule has a planted history that it must reject. The rules on admin samples passed in real runs, which
could have meant that they saw no samples. With the 2 s limit made negative, `edit-narrow` failed; with
each end compared against the wrong direction, 30 of 33 cases failed.

## New on 0.3.0

Random meshes with overlapping faults sometimes break P6 by a few frames, 3 to 6 s after the last fault and
with no upstream change. In `mesh-overlapping-faults` with seed 10 (one run of two), an origin that had had
no routes announced its 7 tracks again, while their publisher was on another relay, and resent 2 frames.
That case is therefore not in the CI suite.

## Wire version 3

The judge needed four changes for the new events and sessions, each with a planted history. They were made
by a model that had also read the protocol crate, so they are less independent than the rest.

| Change | Why |
|---|---|
| An empty session is a standby, if another relay has interest. | Clients keep a session with every relay. Accepting any empty session would pass a subscriber whose interest had reached no relay. |
| A late `track_started` is the notice for an unselected source. | A live backup gets no event until it starts. The start is no notice unless the subscriber got the other source then. |
| A second `track_started` cancels an earlier `lost` or `superseded`. | An epoch now continues at its old cursor, and the old notice would have covered a loss after that. |
| A frame needs its predecessor in the group. | An epoch can now start inside a group. |

A rule for `source_priority` was rejected, because no promise names it. The `backup-*` cases print the time
between the two sources' frames instead, in one run each: 0.04 s after a crash, 0.44 s after a pause or a
freeze, and 1.69 s when the link to the main encoder's relay goes silent.

With seed 1, 71 of 74 cases passed. Two failures need load-aware paths. In the third, `capacity-max-lag`, the
origin received 36 KB more than was published, 9 s after the last frame. It probably fetched records that it had
expired from a publisher that still had them, which P6 allows; the rule for uncounted duplicates cannot tell.

## A client on two relays

`bench replay` ran 8585474 and e462f3f for 60 s, many at once on one 8-core host with load averages of up to 17. A publisher lists two origins, and a subscriber
two edges. All four link to one hub, with round trips of 20 ms. Either both origins' links or both edges' links carry 70% of the sum of 8 tracks
at 25 fps, in groups of 50. *Equal* frames have 2,500 B. *Unequal* ones have 20, 15, 10, 10, 5, 5, 2.5 and 2.5 kB, and keyframes eight times that.

| Limited links | Tracks | Loss on e462f3f, 3 runs | Runs of 8585474 with loss | Their peak lag | With `duplicate_bytes` |
|---|---|--:|--:|--:|--:|
| Origins | Equal | 20 to 24% | 0 of 6 | 1.8 to 5.4 s | 1 |
| Origins | Unequal | 13 to 14% | **1 of 6**, 2.9% | 3.1 to 19.4 s | 1 |
| Origins; the subscriber has no fallback | Unequal | Not run | 0 of 6 | 2.2 to 4.9 s | 0 |
| Edges | Equal | 36 to 37% | 0 of 6 | 2.8 to 5.3 s | 0 |
| Edges | Unequal | 18% | **8 of 12**, 0.4 to 7.1% | 7.3 to 20.2 s | 7 |
| Edges; the publisher has no fallback | Unequal | Not run | 0 of 6 | 10.2 to 13.1 s | 0 |

- The losses break P1. They occurred only if both clients had a fallback. In the log that was read, the publisher left its healthy origin at 3.2 s, as the subscriber left its edge.
- The duplicates that were read were at the hub, up to 4.7 MB. They may follow a reassignment of shares, which the replayer did not record as a move.
- The checker also reported `wrong_interest` in 28 of 42 runs, because it ignored a client's shares until 6783783. Four of those had only the origins' links limited,
  so the subscriber had split where that cannot help.

The four traces with both fallbacks then ran on two later commits, with no `wrong_interest`. `client-splits.md` has the cause of the
subscriber's losses, which 59f30de removed. The one loss behind limited origins is not diagnosed, and did not recur.

| Commit | Runs with loss | Peak lag | With `duplicate_bytes` |
|---|--:|--:|--:|
| 8123eaf | 2 of 12 | 11.2 s | 7 |
| a658b35 | 0 of 24 | 6.8 s | 7, all at the hub with limited edges, up to 1.1 MB |

## Full runs

These are first results, with six cases at once on each of seven 8-core hosts. The `overload-*` cases ran by themselves.

| Commit | Seed | Passed | Passed with half of the processes on e462f3f |
|---|--:|--:|--:|
| 8123eaf | 4817 | 86 of 86 | 86 of 86 |
| a658b35 | 4818 | 86 of 86 | 85 of 86 |

The failure is `NeedlessDetour` (P6) in `overload-common-pause`, without loss. Two edges each took 560 frames from a backup hub, later than
5.5 s after the pause. An edge chooses its upstream, and by the plan both ran e462f3f, which also fails this case alone. The hubs ran a658b35.
