# A client's moves must not feed an overload

A client that was short of CPU read its own lag as a slow relay, and moved. Each move cost a listing and a backlog, which made
more clients lag. Hubs that were saturated on hosts of their own had the same effect on healthy clients. Figures are from the
simulator's `load_clients`, `client_moves` and `cpu_overload` tests.

Probes have since replaced the trials and their budget, and pauses are discounted by their length (`client-probes.md`).

## Measuring a shortage of CPU

The driver reads `/proc/thread-self/schedstat` and passes a boolean to the state machine.

| Question | Choice |
|---|---|
| A tokio task migrates, and the kernel counts for each thread | The samples belong to the thread. An endpoint gets those of the thread that runs it now. |
| An idle process must stay cheap | No timer. A driver that wakes anyway reads one open file, at most every 250 ms. |
| An idle thread's wake-up latency can exceed its run time | The wait must also exceed 5% of the sample. This figure was reasoned, not tuned. |
| `SIGSTOP` and a stolen virtual CPU are not in the run queue | A timer that is 50 ms late counts too. |

Throttling by a cgroup should show as either of those. It was not measured.

## What could not be deleted

The first attempt (1cb1b0b) deleted all evidence about single sources, and the report of an overdue listing. Six of 18 tests then
failed, five of them with lost or very late frames:

| Case | Why | What remains |
|---|---|---|
| A slow link to the subscriber | The send window keeps the queue at the relay, so only `queue_delay` shows it. | One trend for each session instead of each track. It counts only if the session's own link has had a delay. |
| A publisher moves, and the request for its new origin waits behind the old backlog | No chunk arrives, so there is no sample. | The report, after 3 s instead of 1.5 s, and only from a healthy relay |
| A fallback cannot list a track for the same reason | New demand starts no timer at the relay. | One test for each session: it has not listed what an earlier one has. |

With 5 s allowed instead of 3, one duration of 2.25 s replaces the cases for joins, lasting lag and draining queues. The worst
of 144 recoveries rose from 2.93 to 4.18 s.

## Saturated hubs

Missing frames against the same mesh without moves, at two levels of overload. R9 already used `HEALTH` in all but the first row.

| Variant | Missing |
|---|---|
| Local health alone | 81%, 91% |
| R9 avoids saturated neighbours | 57%, 85% |
| Clients avoid a relay whose upstreams are all saturated | 14%, 21%, although the first run had no move |
| Such a relay also sends no `OVERLOAD` toward the origin | 0.0%, 0.3% |

The reports were themselves a load on the hubs, which we had not expected. A fallback edge is healthy, so `is_short_of_cpu` alone cannot
express this. Nor can the two flags be one: a client must still leave a slow link of its own, and still bypass the hub if its
fallback is the origin. A penalty makes a peer edge a loop-free neighbour, so a neighbour's flag counts like a shortage.

## Trials when every relay is slow

The bounds are 5% of the frames and 2% of extra traffic. The hard case has a full link behind each of a publisher's origins.

| Attempt | Result |
|---|---|
| The throughput at the last report, without a decaying maximum | Up to 36% missing. A relay that is behind the subscriber's cursor sends nothing for a while. |
| An overloaded publisher gains tokens 3.3 times more slowly | Cases above the traffic bound fell from 10 to 3 of 18; 9 to 14% missing |
| Compare the sizes of the sets, or only their latest members, or count reports during a move | 13 to 39% missing in the worst case of each |
| A move back toward the start of the list may overdraw the budget | 5 to 8% |
| `OVERLOAD` names the first relay behind the bottleneck, with both changes to the budget | Within both bounds in 108 of 108 cases |
| `OVERLOAD` carries the reporter's throughput | 42% less than the faster fallback gives, in 4 of 6 seeds: an edge's session carries both origins |
| It carries the lowest throughput along the path | Within 5% in 6 of 6 |

The sets were never wrong in themselves. The subscriber moved at the same time, so the reporter changed, and the publisher
read that as a difference between its origins.

## Evidence that an encoder's full uplink left behind

Once origins ignored a publisher's delay, two paths remained. Its skips reached the subscriber as gaps, and a keyframe supplied the link
delay; a skip now needs a queue on the link. Its backlog arrived as repairs, and the live chunks that had waited for them reported 4 s of
`queue_delay`; on an idle link, that wait is no longer lag.

## Size

L8 had 18 named constants and has 14. The CPU monitor, which R9 shares, adds four. Nine rules went: lasting lag, the lag of a source's track,
an overdue record, the allowance for joins, the draining state, a separate allowance for pauses, the second lifetime, and two rows of the
comparison. Five came: the two flags, the rewriting of `OVERLOAD`, the overdraft and the publisher's refill.

## The limit for a late timer

At 50 ms, short pauses blocked every move. With all processes stopped for 300 ms every 2.3 s, `capacity-slow-subscriber-link` lost
150 of 750 frames in 3 of 3 runs, and none at e462f3f. The limit is now the least lag of an overload, 350 ms, and 3 of 3 runs lost nothing.

The saturated replay of `overload-check.md` then delivered 95.9 to 105.4% of the frames of 70df86a without moves, with no lost track,
in 8 of 8 runs. `overload-busy-cores` still passed, but with 162 reconnects where one run before had 12.

## Open

- A client or a fallback that is always short of CPU never takes part in a move for lag. For a client, waiting for a core alone no longer counts (`bugs/bug-614-busy-fallback-unused.md`).
- A report to a relay's own publishers names only the origin. A publisher of that origin may therefore move there although none of its tracks lags.
