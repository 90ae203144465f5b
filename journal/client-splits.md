# One client on two relays

A client whose tracks fit only on two relays together lost groups, although its standby had spare capacity (P1). It now divides
the 15 shares between two sessions. This entry has the policy and the subscriber; `publisher-splits.md` has the publisher. Figures
are from the simulator's `client_splits` tests: 8 tracks, paths of 45 to 75% of their sum, and six positions of the bottleneck.

## The subscriber

We had assumed that relays accepted the class of a share from a client. They closed the session.

| Question | Choice |
|---|---|
| Older relays refuse shares, and each share repeats the prefixes | `HELLO` has `max_share_prefixes`. Without it, or above a 16th of it, a subscriber does not split. |
| One edit becomes up to 14 | The first marker applies it, as with two sessions. Each costs a 15th of the edit rate. |
| Rates that are measured behind a bottleneck are too low | After its first move, a subscriber sends an empty edit in a share, and then gets `RATE`. |
| `GRANT` cuts one class | A renewal ends the split, and `TOKEN` waits for the markers. |

## The policy

A client splits once every relay has been overloaded alone, if the demand would fit on two paths like the faster. It tries all
assignments, and reviews its choice every 4 s. It sends no probes: the return to the first relay, within 150 s of the last
overload, ends the split, which forms again without loss if it is still needed.

| Capacities | Cases of 96 with loss | Still lagging or moving after 60 s |
|---|--:|--:|
| The throughput at the last report | 12 | 0 |
| A decaying maximum; that of a session without lag grows by 25% at a review | 0 | 9 |
| **The same, but only up to that of the faster relay** | **0** | **0** |

- One low sample, taken while the client at the other end moved, kept a session underused. Unbounded growth then filled the other
  session exactly, so its backlog never drained. The slowest recovery still takes 58.5 s.
- A client cannot know beforehand that both paths share a bottleneck. Two reviews with both sessions full end the split for 150 s,
  or for 600 s if it gained nothing. With the moves, that costs up to 4.2% of the frames of a client that has no fallback.
  Always waiting for 150 s cost 5.0%, and ending at the first review 5.2%.

## Forced splits

A temporary patch split every subscriber that could, with a random assignment every 4 s. That failed 14 of 1,500 seeds, for two
reasons that the other tests had missed: a page had each tombstone once for each share, and exceeded the message limit; and a
stalled track counted as interrupted while its share moved. With both fixed, 1 of 3,000 fails: 601089, a false interruption.

The same patch for publishers failed 151 of 1,500 seeds, none with a loss. In 140, ended tracks were never released, probably because
each reassignment restarts that wait. In 7 an unselected backup was forwarded (600590), 3 had duplicate bytes, and 601373 had a false
interruption. These are not fixed.

## Not covered

- A demand that needs three relays, or that does not fit on two. The client stays on one, although two would lose less.
- Tracks of one share that together exceed each relay.
- No test has used real sockets.
