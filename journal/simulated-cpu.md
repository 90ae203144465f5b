# The simulator charges for CPU

Moves for lag collapsed real meshes that were short of CPU, and no simulated test showed it: computation took no virtual
time, so a listing, a seek or a second copy of a track was free. `set_read_rate` slows one reader, but its load does not
grow with the work that moves cause.

## The model

A host has cores and a round-robin run queue. A node runs one iteration of its driver when it gets a core, and then
occupies a core for that iteration's cost, in slices of 3 ms. Its output leaves at the start of that time. It passes its
run and wait times to the drivers' own `CpuMonitor`, so the tests cover the real thresholds.

The costs in `world/cpu_cost.rs` are estimates, from the bare TLS sender's roofline and the work budget's units. They were
not fitted to a profile. A host's `cost_factor` multiplies them, so that 11,500 frames/s saturate it and a test takes seconds.
Measuring real instructions instead was rejected on paper: a seed must give the same run on every machine.

Without a host, the digests of seeds 0 to 299 are those from before the change.

## What failed

| Attempt | Result | Change |
|---|---|---|
| A baseline without backup links and fallbacks | The origins' links still formed cycles, and it made up to 22 moves. It also had no failovers for silence, which are not moves for lag. | The same mesh, with every driver reporting a shortage. The test requires that it makes no move. |
| An iteration writes its whole backlog | With a large `cost_factor`, one iteration delayed every heartbeat. At 200, even the baseline's hubs lost over half of their throughput within 20 s. | One transfer for each socket and iteration, of 64 KiB divided by the factor and at least 4 KiB. |
| Viewers of three cameras, at a fifth to a half of two cores | The old logic recovered within 10 s. Most of that CPU is wake-ups, which batching saves under load. | Each viewer takes 100 tracks, so records dominate. |

## Results

`cpu_overload` has 3 hubs, 4 origins, 23 edges and 400 tracks. Shares are of the baseline's frames.

| Case | Logic of e462f3f | Local health (971902a) | The target's health too (c8c3b85) |
|---|---|---|---|
| Two shared cores at 41%, and 128 busy loops for 5 s | Tracks are lost or interrupted; the cores stay full | No loss; 40 moves | No loss; no move |
| Two shared cores that carry under half of the load | 7%; 1,811 lost tracks | 100% | 98.6% |
| Hubs on their own hosts, just saturated | 20%; 355 lost | 19%; 59 lost | 99.2% |
| Hubs that carry 60% of the load | 8%; 1,098 lost | 9%; 1,478 lost | 99.3% |

Local health alone does nothing for saturated hubs, because the edges and clients that move are healthy. With the target's
health at relays but not at clients (b8fdbbb), the last two rows had 38% and 15%. At c8c3b85, 22 further combinations of seed
and cost factor, which the authors of the fixes had not seen, also passed.

## The five relaxed bounds of `load_clients`

None of those tests was wrong. With the bounds restored, the logic of e462f3f passed only the first, and c8c3b85 passes all.

| Bound | e462f3f |
|---|---|
| Joins on a link 80% full cause no move | No move |
| Trials cost at most 5% of the frames | 8.4% |
| Two sessions carry at most 2% more than one could | 5.2% |
| A reader that pauses for 5 s causes no move | 6 moves |
| A publisher uses the faster of two origins with full links | 48% of its frames |

## When the oracle counts a host as slow

At first every link of a host with limited cores counted as slow, which excused late frames and missing notices even while it was idle.
Now a link is slow only while the thread at either end has been runnable for 100 ms without sleeping. `cpu_overload` passes unchanged.

## Counted work

Messages alone left every scan free, so the simulator showed no collapse in which being late creates work. Three ways to charge for the rest were considered:

| Option | Result |
|---|---|
| The measured time of each call | A prototype found the collapses of the control plane with it. A seed no longer determines the run, so no test can use it. |
| A total in each endpoint's context | Not built. Eviction, the router and snapshots have budgets of their own, and each would have to pass its total on. |
| **One thread-local total in `WorkBudget::spend`** | It covers every budget, and no decision reads it. `get_counted_work` also lets a test bound the work of any call. |

The budgets also count the handling of control messages, so an iteration pays the greater of the two estimates and not their sum. The tests of `cpu_overload` and `cpu_failover`
pass with their cost factors unchanged. A scan that spends no budget is still free.

Two faults of the model surfaced:

- A node on a host finished all its sliced work before it read again. It now runs one slice in each iteration, as the drivers do, which makes [the state between two slices](closed-sessions.md) reachable.
- A restarted process kept the `CpuMonitor` of its predecessor. With an earlier clock it never sampled again, so a hub that was killed while saturated reported a shortage at 3% load.
  That was first taken for a deadlock of the health flags.

`replay.rs` runs a whole trace on such hosts, without the oracle. A trace of 48 relays, 4,000 tracks and 200,000 delivered frames a second takes about 60 s of one core for 36 s.
