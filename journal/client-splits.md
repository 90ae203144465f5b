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

## Real processes

Replays of 60 s: a publisher, two origins, a hub, two edges and a subscriber, with 8 tracks. Both origin links or both edge links
carry 70% of the demand each. The tracks are even, or uneven video (4.6 to 0.6 Mbit/s, keyframes 8 times as large).

e462f3f lost 12 to 37% in 12 of 12 runs. 8585474 lost nothing in 10 of 12, and had `duplicate_bytes` in 4. (`wrong_interest` in 9 was
the checker's, which ignored shares.) Uneven video behind full edge links lost 0.4 to 2.5% in 5 of 9 runs, with `duplicate_bytes` in 7.
With one origin it had neither in 6 of 6, but the lag still peaked at 10 to 13 s. A split publisher with one edge was clean in 6 of 6.

**The cause.** Both edges have been overloaded by 5.1 s, but the split began at 12 to 19 s. `RATE` accompanies a chunk, and a full link
serves the largest tracks last. The two largest, half of the demand, counted as zero until their chunks arrived. The sum seemed to
fit on one relay, so the subscriber returned to its first edge instead of splitting.

**The fix.** When a subscriber plans a split, the shares with a track of unknown rate get the rest of an assumed demand of 1.5 times
the faster relay's capacity. The split now begins at 5.1 s.

The variants were switches in one `sim` profile binary, started alternately, 9 or 15 replays at once on 8 cores:

| Uneven video, full edge links | Runs with loss | Peak lag, s | Runs with `duplicate_bytes` |
|---|--:|--:|--:|
| Before | 7 of 10 (0.4 to 5.0%) | 10.2 to 14.2 | 6 |
| **Assumed demand for unknown rates** | **0 of 10** | **4.9 to 5.9** | **1** |
| The same, with equal capacities in the first assignment | 0 of 10 | 4.2 to 6.1 | 1 |
| Equal capacities alone | 0 of 3 | 9.4 to 11.0 | 0 |
| Equal capacities, and no lower bound on the demand | 0 of 6 | 7.4 to 8.1 | 1 |
| The publisher never splits | 2 of 3 | 12.8 to 17.3 | 1 |

- The publisher was a wrong first guess. It does leave its healthy origin at 3 s and usually splits at 5 s, because `OVERLOAD` does not
  say whether another origin would avoid the full link. That remains, and probably causes the remaining `duplicate_bytes`.
- Equal capacities lose groups in 1 of the simulator's 96 cases (origin links of 45 and 75%), so they were rejected.
- One run before the fix also had a `silent_stall` of 3.1 s on the largest track, which is not diagnosed.
- An idle track's rate is unknown too, so it can skew the first assignment. Reviews use only the known rates.

## Not covered

- A publisher whose demand does not fit on two relays stays on one. For a subscriber, see `bugs/bug-613-spare-capacity.md`.
- Tracks of one share that together exceed each relay.
