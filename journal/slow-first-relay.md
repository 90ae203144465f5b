# A client leaves a slow relay

P1 counts a chain through any relay in either client's list, but a client kept any session that worked. A viewer
whose edge had half the rate of its track lost 242 of 625 frames, while its fallback was the origin itself. The oracle
excused that. The result is L8. Figures are from the simulator's `load_clients` tests unless noted.

`client-moves.md` has the later, smaller form of the rule.

## The rule

L5 already activates a session that is not redundant, and closes one that is. L8 only changes what *redundant* means:
each relay has a set of things that lag through it, and a relay whose set contains another's is redundant. That one
comparison gives a move, a failed trial, and the case in which a client needs both relays.

These alternatives were rejected on paper, and not built:

| Alternative | Why not |
|---|---|
| Use both sessions while either lags | One slow edge anywhere would make its publishers feed two origins for good, and a full access link would carry everything twice. |
| Try the fallback beside the first relay, and keep the better | On an access link with less than twice the demand, the trial itself makes the fallback lag. |
| Always move | With a publisher or a viewer on each side of a slow link, one side always lags. |
| The balancer's samples in the client | They need `RATE` for each join, and a publisher receives no chunks. The relay's balancer judges mesh paths instead, and `OVERLOAD` carries its verdict. The client judges only whether a lag keeps growing. |

## What failed

| Attempt | Result | Change |
|---|---|---|
| Trust `queue_delay` | 31 of 144 cases lagged for up to 12.4 s. A second origin's route restarted the reader's lag, so a publisher's move hid a slow edge from its viewer. | A running live stream keeps its lag. 0 of 144. |
| Infer the lag during repairs at the subscriber | It missed repairs further upstream. | A repair carries the delay of the live stream behind it. |
| Only chunks tell a subscriber | A relay that is behind the subscriber's cursor sends it nothing: no sign for 15 s, then a gap. | `OVERLOAD` goes to subscribers too. A due record that does not arrive also counts. |
| Retry a relay after 4, 16, 64 and 120 s, as R9 does | Up to 68 moves in 10 minutes, and 40 after other fixes. Each client's move changes the other's evidence. | A budget of moves, which bounds the rate whatever the evidence. |
| `OVERLOAD` carries the bottleneck's capacity | The previous origin sends its backlog for up to 15 s, so the new origin was credited with it, and a publisher stayed on a third of the capacity for minutes. | Equal sets go by the order of the list. |
| A report stays until the lag stops growing | At the 9 s limit the lag is constant, so the relay looked healthy. | It stays while there is lag, but only growth causes a trial. |
| `OVERLOAD` follows the route to the publisher | The relay that the publisher had left could reach the new origin only through the full link, and its own viewer lost the track. | An overdue listing is an overload, and a relay also tells its own publishers. The message names a source, so that it reveals no path to them. |
| Only `CLOCK` and the backlog show a publisher's lag | One 50 KB keyframe fits in the socket, and delays the next `CLOCK` by 17 s at 3 kB/s. | The age of the oldest unread checkpoint counts too. |
| Growth for 2.25 s, so that no join causes a move | One case lagged for 3.05 s. | 2 s. Of 168 joins on links 80% full, one moved; the test uses 75%. |
| Growth for 2 s in every case, and `OVERLOAD` after 1 s | Counted from the start of the overload, 29 of 144 cases took 3 to 4.2 s. | 1.1 s unless a join caused the lag: 7. `OVERLOAD` after 0.5 s: 2. A lag that lasts without growing counts once: 0. |

Trials also exposed an older defect. A gap that ended a wait for a repair restarted the reader's lag, so a full link
never skipped again, stayed 13 s behind and delivered half of each group: two thirds of the frames that it could carry.

## How long the previous session carries records

Closing it as soon as the new relay has acknowledged a checkpoint needs no timer, but the old origin then announces
*stalled* a mesh round trip before the new routes arrive. Every viewer would stall for that long, or switch to a backup.
It therefore sends for 375 ms and closes after 750 ms. Another viewer's longest frame interval stays at 40 ms
through all moves. This was reasoned, and the early close was not measured.

## Results

| Case | Result |
|---|---|
| One of six bottlenecks at the first relay falls to 10 to 80% of a 3 Mbit/s track (144 cases) | No loss; lag is under 0.5 s within 2.93 s of the start of the overload |
| Only one of the four pairs of origin and edge has room (16 cases) | No loss; within 9.5 s |
| Both relays carry 60%, as behind one access link, for 10 minutes | At most 10 moves, which cost under 5% of the frames that fit |
| The fallback carries a third of that | The trials cost up to 8.5%. The first bound that was tried, 5%, failed. |
| The trace above, on real processes | 625 of 625 frames |
| The five cases of the promise check with a slow first relay | No loss; worst lag 1.05 s |

The simulator limits each connection separately, so equal limits stand in for a shared access link.

## Open

- A client moves whole. Two relays that each carry 60% of its tracks are not combined.
- Once its saved moves are spent, after about 30 s in which every relay lags, a client finds a relay that has recovered
  only at its next trial, up to 150 s later. P1 and one move a minute conflict there.
- An edge that no origin can serve still makes its publishers try their fallbacks, at that rate.
- A publisher whose tracks have all ended gets no `OVERLOAD`, and none names a track that was never listed. If its second
  relay lies behind the slow one too, it does not try a third (seed 218566).
- A publisher cannot tell which of two full paths beyond its relays is the less full.
- A client does not wait for R9, which may need most of the 3 s itself. It can therefore move for an overload that the
  mesh would have ended.
- A join that takes over 2 s on a full link looks like an overload, and causes trials.
- The origin that a publisher leaves still sends its backlog, which arrives twice.
