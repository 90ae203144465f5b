# Narrowing the oracle's excuses

## Problem

Several excuses of the simulator's oracle asked only whether some fault had happened somewhere. Each was compared
with the promises, narrowed, and run on 4,000 or 5,000 seeds.

## Narrowed

| Excuse | Before | Now | Newly failing |
|---|---|---|---|
| A failed or slow link, an evicting relay, a relay's `max_lag` | Anywhere in the mesh | On a simple chain between the two clients | 0 |
| Interruption of an ended track | Always, where loss is allowed | Removed | 0 |
| Skip of an epoch that is older than the coverage | Always | Its later groups need an excuse | 0 |
| Skip under a skew of less than 2 s | Always | Removed | 0 seeds, but 9 of 42 scripted cases with no fault |
| Unselected source | The whole epoch, after any overlap | The groups that another epoch may have displaced | 0 |
| Missed epoch | Any later source had started | It started before the epoch could arrive | 0 |
| A stopped epoch appears live | Beside any slow link | Until a chain with capacity has carried the news | 0 |
| Skip of a live epoch | After any impairment, and it named every epoch below the path | After one retention without a path, for that epoch | 0 |
| Duplicates after a change of origin | At any later route change | For two retentions, unless a held backup can keep the copy (seeds 25092 and 48188) | 0 |
| Duplicates while a publisher has two origins | Always, by accident | Only after a change of its origins | 3 of 100,000: a publisher kept sending to a draining relay as well (69184) |
| Stall without a notice | Any slow link | See below | 0 |
| `PrefixGap` | Any fault in the run | See below | 0 |

## Stalls behind a slow link

With no waiver at all, 64 of 3,000 seeds failed. That demands more than P4, which requires a notice when a path dies and
lets delivery be late. Of 4,000 seeds, none had a silent stall with a dead path unless the subscriber's own link or
reading was slow, none had one beside a chain with capacity, and none had one above 13 s behind a relay's slow link. In
the four with a dead path and over 6 s, the subscriber read at 3 kB/s or not at all, so the notice was in its socket.

The waiver now needs a slow link that still leads to the subscriber, and ends once another chain has had capacity while
the publisher ran (seed 10993). A draining relay still leads there (67550).
Reporting every track of a lagging session as interrupted was considered and not built: an idle track would get the
event too, and nothing would revoke it.

## `PrefixGap`

The event says that epochs *may* be missing, so the check asks whether that can be true. Stricter forms, on 4,000 seeds:

| Demand | Failing | Why it was not kept |
|---|---|---|
| The stopped relay had a track within the prefix | 45 | A restarted relay cannot know what its last process had |
| The origin stopped after the coverage began | 24; 3 with `ORIGIN_STOP` | A silent stop is dated only by the next start. It may be one retention before the coverage. |
| The subscriber itself had no path, and something was published | 3 | Its relay knows neither of its other sessions, nor of what it never saw |

## Where the oracle was wrong

| Seeds | Error |
|---|---|
| 12876, 52518, 57861, 76397, 82917 | It learned of a reset from the close event, which follows the interruption, and excluded the last instant of a span |
| 51961 | It sampled origins every 250 ms, and missed one that lost power after 55 ms. The duplicate followed a fault and a change of origin. |
| 66928 | An epoch that began and ended in the instant after a live one began did not count as beside it |
| 1065 | It demanded the full `max_lag` at the gap event, although a bound on lag needs the skip before the transfer. It now allows 150 ms beside a slow link. Seed 1682, 600 ms early, was a defect: the sender used a link delay that was measured before the link emptied. |
| 15876 | A slow link prolonged a change of upstream, but not a change of origin, whose old relay was still reading its backlog |
| 50046 | Records arrived on a healed link after the `RESUME` to the new upstream, which repeated them only when the backup was released 11 s later |
| 107141 | It required an epoch again that had finished while later edits were in flight |
| 53263 | It missed a first origin that drained between two samples |
| 71969 | A source that had written no frame counted as sending for 300 ms |

A first form of the rule for unselected sources required a backup's groups from a break in which the main source had
ended. The subscriber had not selected the backup then, so the promises do not cover them. A slow link delays the
release of a hold in the same way (seed 8284).
