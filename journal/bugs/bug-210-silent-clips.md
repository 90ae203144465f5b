# 210: silent clips (open)

- **Found by:** an independent model tester (delivery).
- **Symptom:** An unconfirmed clip dies with its publisher and a cut-off relay that had no claim for its path. No notice follows.
- **Cause:** No surviving node has heard of the clip, its claim or its publisher. They receive the same bytes as when that relay merely loses power
  ([origin-histories](../origin-histories.md)), so any notice must follow every such loss, and cover `/`.
- **Tried:** That notice, in the commit "Report the loss of any relay as a gap for every prefix". A neighbour flooded it when a relay restarted without a drain, or had no link
  with it for 60 s. It covered the clip in the simulator, and the next commit removed it. These are its `prefix_gap` events with two hubs, 400 edges and 399 subscribers,
  in which the only origin has no fault and nothing is lost:

  | Fault | With the notice | Without |
  |---|--:|--:|
  | One hub crashes and restarts | 399 | 0 |
  | 20 edges do so in turn | 7,960 | 0 |
  | One edge loses one of its two links for 70 s | 798 | 0 |

  98 of the first 1,000 seeds also had a gap that the oracle calls needless. A liveness check could remove the last row, but not the others.
- **Why it was undone:** With 2,000 relays, each subscriber would be told of a possible loss at every crash anywhere, and would learn to ignore the notice that also reports real ones.
  The bug needs a cut, and then the deaths of a relay and of a publisher that has reached no other relay. That publisher never reports success.
- **Why no other fix is possible:** Take a run in which relay R loses power at time t, and nothing is lost. In a second run R is cut off at t, a publisher writes a clip there under any path, and both die.
  Every surviving node receives the same bytes at the same times in both, whatever R and the publisher do after t, so any protocol gives a subscriber the same events in both.
  A notice that covers the clip is therefore a notice for every prefix that R's publishers could write, after every silent loss of R. These do not avoid that:

  | Option | Why not |
  |---|---|
  | A cut-off relay refuses new tracks | The clip then dies in its publisher, with the same bytes at every survivor. A publisher that never reaches any relay does so in a run without a fault, where no notice can be due. |
  | No notice if R's connections were reset | It would remove the table's first two rows, but a reject rule resets too, as in [209](bug-209-silent-clips.md). Every power loss would still alarm every subscriber. |
  | R claims the grant of each connected publisher | The publisher may connect after t. Without tokens that claim is `/`, and would draw every edit of the mesh. |
  | R writes a journal to disk | It helps only if R returns with that disk. |

  No path between that publisher and a subscriber exists at any time from the clip's first frame on, and the publisher never reports success.
- **Tests:** `e2e/cases/run.sh 210` and `gap_covers_the_first_clip_of_a_relay_that_is_cut_off_and_dies` are expected to fail. `restart_cascade_of_other_relays_causes_no_gap` gave the table.
