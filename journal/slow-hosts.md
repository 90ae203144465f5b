# Hubs and cores on slow hosts

## Problem

T1 needs a black-screen p99 of 350 ms where round trips take 250, on shared hosts. These figures are from the hosts' partial reports of the `full` trace at `7183802b`, from second 8.

| A host's stolen time in that second | Share of joins | Its viewers' p50, ms | p99 | Its median relay waits for a core |
|---|--:|--:|--:|--:|
| Under 10% | 60% | 16 | 336 | 4% |
| 30 to 40% | 6.6% | 34 | 360 | 16% |
| 40 to 50% | 4.1% | 60 | 410 | 22% |
| 50 to 60% | 2.2% | 147 | 688 | 31% |
| 70 to 80% | 0.1% | 901 | 5,243 | 57% |

- **Stolen time lasts.** The worst hosts lost half of their CPU for 10 to 30 s, so a reaction within seconds can help.
- **The delay is below every threshold.** Lag is counted in units of 50 ms, and interest moves from 350 ms.
- **A part cannot be avoided.** 1.6% of the joins took over 350 ms, and 0.6% had their viewer on a host that lost over half. Presumably as many had their origin on one.
- **One host had the viewer or the encoder of 98% of the violations**, by the examples of each host. Its replayer ran up to 7.1 s late. A replay's client shares the host of its first relay, so no move could have helped it.

## Options

| Option | Why not |
|---|---|
| Lower thresholds for R9 | Keyframes cause such lags. It acts only next to the slow hop, and on the decision of each of 400 readers. |
| Each reader raises the cost of a link that is slower than its others | No new message, but a full link looks the same, and a reader with two hubs has one comparison. |
| Sending each cold join to two hubs | It breaks P6, and adds load where CPU is short. |
| Stolen time from `/proc/stat` as the signal | It misses busy neighbours and quotas, and 30% of it does little harm. |
| **The slow relay raises its own transit cost** | Chosen, as [R13](../docs/routing.md#r13-slow-hosts). Routing already moves interest without loss, in batches, and from any distance: a slow core's partner in another region loses its interest too. |

None of the first four was built. The signal is the delay of the relay's median link, which `CLOCK` already measures, and which includes the host's network stack.
Without a comparison, equally starved hubs would raise their costs one after another, and the last would get all the load. That comparison is the only purpose of `HOST_LOAD`.

## What failed

| Attempt | Result | Change |
|---|---|---|
| A period without a `CLOCK` counts as 0 | An avoided relay has no records, so it looked healthy. | It keeps its delay while it still waits for a core. |
| Reports that are rounded down | A neighbour with 47 ms said 32, and one that ran for 68% said 60. Both took interest against the rule. | They are rounded up. |
| No limit on the relay's own run time; reports to all neighbours | A hub that is saturated by its own work qualifies. One case of `cpu_failover` then had a needless `overload` gap, whose cause I did not find. | R12 keeps those, and a healthy mesh sends no report. |
| 12 ms, and up to a third of the neighbours avoided | See below. | 24 ms, and a tenth |
| One period for all relays of `--starve-relays` | With all starved, the phases at the start gave a p99 of 336 or 524 ms. | A period for each |

## Results

**All of these have the limits of 12 ms and a third.** The present ones have run only in the simulator's tests.

The charged simulator replayed 200 relays in four regions, in which a starved relay shares its core with 15 busy loops. Round trips alone give a join p99 of 256 ms.
With five starved hubs and cores, it was 309, 299 and 267 ms in seconds 3 to 5, and then 256. With all starved, none raised its cost.

Real processes ran on four cores of a busy machine, alternating with a build whose added cost is 0. No run had a violation or a gap.

```sh
trackmesh bench generate match-night --relays 60 --regions 2 --hubs 6 --tracks 6000 --origins 12 --subscribers 250 --link-delay --publish-rate 60000 --seed 21 |
    grep -v '"type":"kill"' | trackmesh bench replay - --starve-relays 5
```

| Starved | Black screen p99 without, ms | With |
|---|---|---|
| A core, a hub and an edge; one period | 270, 250, 242 | 242, 233, 168 |
| The same, with that edge's viewers on their fallback | 250, 270, 213 | 197, 172, 143 |
| The first, with a period for each, while the relays' CPU time was half as high again | 213, 254, 246 | 213, 270, 197 |
| All 60, with a period for each | 754, 721, 737 | 721, 737, 754 |

The round trip is 88 ms. A relay has lost its interest 3 to 4 s after its first record, and those seconds have most of the remaining slowest joins. The third row shows no gain; I did not check whether the cost was raised there.

### At full size

The `full` trace ran once on 250 hosts at `5ce9af0b`, which also had the first worker threads and longer flushes. Its p99 was 655 ms, against 442 before, on other hosts that lost more.

| The mean join of the slowest 1% waited for | ms |
|---|--:|
| A core or hub that was then left (`no_answer`) | 235; 33 |
| Cores to read and to write | 193, of which 111 at starved ones |
| Its first frame after `SYNCED`; the newest group | 149; 61 |
| Links | 118 |
| Edges; hubs | 94; 73 |

The eight relays that added most were seven cores and a hub. They waited for a core for 32 to 69% of the time, and all had raised their cost by the end.
But so had 55 relays in all, among them 6 of the 10 cores of one region and 5 of 8 in another. The limit of a third counted a core's hubs too, and a raised cost lasts 2 minutes.
The other cores there sent 150,000 to 300,000 frames a second. Duplicate bytes rose from 0.016% to 0.2%, and 12 prefix gaps were needless; I have not attributed either.

`origins` collapsed in that run. Its joins took 2.9 s in second 2, before any cost can be raised, but 58 later changes were each advertised for 2,000 origins.

The cause was the start of worker threads. On further hosts, `origins` at the same commit with `threads = 1` had no violation, a p99 of 344 ms and a worst second of 590, where `7183802b` had 2,641 violations and 655 ms; one run each.
It had 51 raised costs, 0.002% duplicate bytes, and per-second p99s of 287 to 344 ms from second 8. **That is the gain of all changes between those commits; R13's own share at full size is not measured.**
Beside 165 ms of links, its mean slow join waited 90 ms at hubs, 73 at cores, 48 at edges and 51 for an upstream that was then left. At the hubs, 54 ms were at threads that ran for over half of the time.

## Edges on busy hosts

An edge at full size runs for 5% of the time and waits for 8 to 22%, on a host that is half idle. Waiting for 10% counted as a shortage, so many edges never left a lagging hub. The limit is now 40% while the host's cores are 20% idle.
Under an affinity mask or a quota the idle time is unknown, and it stays 10%. In the simulator, such an edge leaves a throttled hub within 5 s; before, it stayed for all 12.

That shortage was also a brake. In the collapse of `origins`, relays made 41,000 moves and 9,200 penalties after second 4, and I do not know how many of them this change allowed. With `threads = 1` they made 1,344 and 3 in the whole run.

## Tried for the CPU of lightly loaded relays

An edge with 10 viewers took 30 ms a second, in 400 wake-ups and 290 page faults. Its profile is flat: after `decode_input` (7%) and the wake-ups (8%), no symbol has 3%. Two runs each, with 108 edges and two hubs on a busy machine:

| Change | A hub's wake-ups a second | Its CPU, ms a second | Join p50, ms |
|---|---|---|---|
| None | 1,500, 2,720 | 136, 122 | 3.5, 2.1 |
| A thread with frequent input sleeps for 1 ms before it polls | 1,200, 1,270 | 136, 131 | 3.9, 3.1 |
| For 2.5 ms | 900, 730 | 120, 134 | 5.1, 5.0 |
| glibc's `top_pad` of 16 MiB, which saves `mprotect` calls | 1,670, 1,580 | 151, 135 | 2.6, 2.8 |

No gain exceeds the noise, so none is in the tree. Wake-ups cost more on the shared hosts, where I did not try them.

## Next

1. A full-size run with and without the added cost, on the same hosts.
2. A starved core's last joins wait for it until they are moved. A relay that has raised its cost could refuse new interest, or its readers could move origins with waiting joins first.
3. The send window (L7) amplifies a delay that is no queue. In a simulated chain whose one-way delay was drawn every 200 ms, the worst lag was that delay up to a bound of 200 ms, but 0.9 s at 300 and 1.3 s at 450.
   The window is my inference; I did not run without it.
4. A starved edge keeps its viewers and encoders until L8 applies. Testing a faster move needs a replay whose clients are on other hosts than their first relays.
