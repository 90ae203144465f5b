# Clients probe their standby relays

A client learned that a relay had recovered only by moving there. A token bucket bounded those trials, so the next could be 150 s
away, or 500 s for a publisher (`client-moves.md`). Figures are from the simulator's `client_recovery`, `client_moves`, `load_clients`
and `two_origins` tests.

| Failing cases | 38f7f8a | Now |
|---|--:|--:|
| The unused one of two slow relays recovers (72) | 40 | 0 |
| Two relays are slow in turn, for 6 s each (18) | 18 | 0 |
| Both origins' links are full, and duplicates exceed 1% (6) | 4 | 0 |
| The client pauses for 400 to 700 ms every 1.7 s, on a slow path (12) | 8 | 0 |
| 32 clients, and two relays that carry 55 or 60% each (12) | 12; 8 with loss | No loss; see below |

## Probes

Clients use the relays' `Prober`. A standby's reports last until a probe shows that it is faster than the active relay. That deleted
the token bucket, its overdraft, the publisher's slower refill, the trials, and the halved lifetime of a second origin's reports.

| Question | Choice |
|---|---|
| A standby origin has no claims, so no relay has a path to it, and `PROBE` cannot measure from it | `UPLINK_PROBE` carries the padding itself, along the `return_path` of the last `OVERLOAD` through that origin. |
| Many clients probe one full link | A relay drops the padded queries where it knows of lag. The empty ones pass, and tell the client that probes work. |
| Clients could flood | Probes share the allowance of `SEEK`s: 64 a second. A route has at most 8 hops. |
| A relay of e462f3f ignores probes, and a token bucket ends them | A report that no probe confirms expires after 150 s. |
| TCP's slow start can hide a recovery | A probe that slow start could explain confirms nothing. This is reasoned: the simulator has no congestion window. |
| A probe of one padded query passed on a relay that read slowly, and jitter passed others | A probe of 7 verifies it. Doing that every time cost 8% of traffic, so after a failure the small probe needs a second margin. |
| Throughputs after a move varied enough for 18 moves in 10 minutes | They can move a client only toward the start of its list. The other way takes a probe. |
| A burst from a cache made the throughput 5 times too high | It is the lower of the session's and the one in `OVERLOAD`. |
| Both clients moved onto a slow relay, and the publisher kept probing its old path (seed 602984) | A client probes only the overloads that its active relay has too, or else its own link. [628](bugs/bug-628-publisher-stays-on-full-path.md) adds an exception. |
| A subscriber probed the origin that its publisher had left | `OVERLOAD` to a subscriber names an origin with a live route. |

## Pauses

A timer that was 350 ms late counted as a shortage of CPU, which discards 2.25 s of evidence. The engine now records every period in
which a timer was over 10 ms late. A client ignores a lag only if pauses account for over half of it, and for all but 350 ms. A shortage
in the run queue still discards everything, because it can explain any lag.

`overload-busy-cores` passed twice with 135 reconnects, against 145 at 38f7f8a on the same 8 cores. One later run, in which relays
also reported their short pauses in `HEALTH`, had 13.

## A bottleneck that many clients share

All clients left together, and overloaded the fallback. Probes alone made that worse: up to 141 moves in 20 s. Now only a part leaves.

- **An edge's uplink.** `HEALTH` ranks the lagging subscribers, as it does relays. The growth of a subscriber's lag is the excess.
- **A link between relays.** A relay reports only the sources that do not fit, in the order of their ids, and drops the other reports
  from downstream. Taking the demand from `Load` failed, because that counts the backlog of publishers that have left.

A client reacts a second later than a relay, so its queue is longer, and no fixed utilisation met both bounds:

| Capacity that stays in use, if the path carries `c` of the demand | An idle fallback (5 s allowed) | Two relays of 55% (20 s allowed) |
|---|--:|---|
| 0.9 | 12.0 s | 13.5 s |
| 0.9 c^0.5 | 4.9 s | Uplinks 20.7 s, links 26.6 s |
| 0.9 c^0.4 | 4.9 s | Uplinks 16.4 s, links 36.5 s |
| **0.87 c^(1/3)** | **4.9 s** | **Uplinks 16.6 s, links 25.5 s** |

Shared links thus miss 20 s, without loss, and their test allows 40 s.

## One client on two relays

P1 defines a live path as one chain, and physics exempts a loss only if no path has spare capacity.

- **One track that exceeds each relay's capacity is exempt.** No chain can carry it. Relays do not divide a track either.
- **Several tracks that fit only on two relays together are not exempt.** The standby is a live path with capacity for some of them.
  A client now divides them between both (`client-splits.md`).
