# Load-aware routing

A 3 Mbit/s track whose cheapest path had 1.5 Mbit/s lost 25 to 70% while another path was idle. On a full link,
audio was 9 s late, and `max_lag` had no effect between relays. The result is R9, L6 and L7. Unless noted, figures are
from the simulator's `load_*` tests.

## Deciding that a path is full

| Attempt | Splits that fail, of 320 | Needless moves on links 80% full, of 144 |
|---|--:|--:|
| Demand estimated from throughput and the growth of lag | 159, many with loss | 46 |
| The origin reports each rate (`RATE`); two samples; fair queueing | 63 | 34 |
| A first rate after 100 ms, without the first frame; wait while throughput rises | 33 | 2 |
| No early penalty for relays that already split; capacity is kept for 4 s after a move | 21 | 2 |

The first guess was that a receiver can infer demand. It cannot: priorities hide starved tracks, a joined group
gains lag as fast as time passes, and a move resets the reported lag. The estimate for a constant 500 kB/s reached
1,200 kB/s. Only the origin sees the true rate.

In that table a split also failed if its lag took over 20 s to fall below 0.5 s. The last 21 lose nothing. With three
paths of 40% each, a backlog of seconds drains at a sixth of the capacity, in up to 44 s, so their bound became 50 s.
The test of cost changes likewise waits 30 s for its backlog, not the 10 s first tried.

Other things that failed:

- Keeping 85% of a path's capacity was too slow when it had fallen to 30%: 71 of 192 cases lagged for up to 9 s. Moving
  everything at once fixed most, but lost groups with three partial paths. A second look 0.9 s after the move, when a
  full target has shown itself, passes both.
- The first penalty (commit 22433b1) raised the distance through one neighbour, which moved a whole origin and made
  the old path infeasible. It now raises only the advertised cost, which reveals paths and leaves the choice to the shares.

## The two mechanisms

Failing cases. Seqno requests stay on in all three columns.

| Test | Cases | Local moves only | Penalty only | Both |
|---|--:|--:|--:|--:|
| One track, an idle path | 576 | 222 | 168 | 0 |
| The idle path branches off further away | 28 | 28 | 10 | 0 |
| 20 tracks, an idle path | 192 | 96 | 48 | 0 |
| Paths that each carry a part | 320 | 128 | 320 | 0 |
| Match night, 30 relays, limited links (24 fail with neither) | 24 | 12 | 20 | 0 |
| 400 edges, a slow hub: time above 0.5 s | 2 | 4.8 s | 5.9 s | 4.8 s |

Each passes cases that the other fails, so both stay. With both, match night has 50 moves and penalties per run, at
most 0.32% duplicate bytes and a worst lag of 3.6 s. The 400 edges make 641, all within 7 s, with 0.6% duplicates.

Lag is above 0.5 s for at most 2.8 s with an idle path. Counted from the start of the overload, it is back within 3 s in
506 of 576 cases and at worst in 4.1 s. In 10 minutes of steady overload, no track moves more than 8 times.

## When no path has room

- Equal fair shares failed: audio at 192 kbit/s needs more than 1/32 of 5 Mbit/s. Weights of 1 / rate² give it 0.2 s.
- With 4 MiB buffers, audio lags by 1.6 s until the send window applies, and then by 0.2 s. The link stays 99% used.
- The window first told its caller that nothing was left to send, so a publisher's flush succeeded early and lost a tail.
- Two paths of 40% each deliver 79% of 20 tracks. A single track gets 37 to 40%, because each trial of the other path
  costs part of a group. Trials back off to at most 9 moves and penalties in 3 minutes.

## Costs

Real processes, 20 relays, `match-night`, alternating runs of one binary on a shared, busy machine. "Off" disables
sampling, ranking and the window, but still sends `CLOCK` and `RATE`.

| | Off | On |
|---|---|---|
| No overload: black screen p99, ms | 20, 21, 23 | 21, 29, 22 |
| No overload: upstream changes | 61, 55, 61 | 59, 58, 62 |
| No overload: relay CPU, s | 14.1, 13.7, 14.6 | 12.7, 13.7, 13.4 |
| Twice the frames, all on one core: delivery p99, s | 7.2, 3.1, 4.3 | 6.3, 4.1, 4.8 |
| The same: violations (`missing_tail`, `silent_stall`) | 697, 143, 542 | 510, 361, 389 |

No run has a gap, and the duplicate ratio rounds to 0.00%. Headers take 4.2 bytes a frame without overload.

## Open

- A real hub that runs 2% of the time, but catches up between bursts, is mostly kept: nothing is lost, and its
  slowest frames take 0.9 to 1.6 s, as without R9. Stalls that miss a heartbeat are detected, and these do not. Leaving
  any path whose lag keeps reaching 400 ms moved interest for joins (after 1.5 s) or unsettled 11 of 320 splits (after 2.5 s).
  The second did lower that replay's delivery p99 from 0.57 to between 0.32 and 0.43 s, in runs that did not alternate.
- If keyframes keep a window on a link with large buffers and its round trip jumps from 20 to 260 ms, throughput drops
  for a second and interest moves once. The test of needless moves omits that combination.
- A new upstream pulls each moved track from its group start, although the relay that moved needs only its own cursor.
- A split stops once neither path is full, not when they are even. One stopped at 92% and 76%, and its keyframes lagged
  by over 0.5 s for 42 s. Requiring 8% of spare capacity for each second of lag, instead of 4%, fixed that; 6% did not.
