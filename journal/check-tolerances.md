# What the three checks require and tolerate, as of 38f7f8a

Each check has its own model of the limits of the promises. `checker.md`, `promise-check.md`, `simulator.md` and `oracle-excuses.md` have the decisions behind them.

## The replay checker

While a path stays covered, the checker requires the following.

| Subject | Requirement |
|---|---|
| Order | No frame of an epoch arrives twice, however often the epoch starts. An ended epoch never follows a later one, and a skipped one never starts. |
| Start | A track that was covered before it began starts at group 0, however short it is. Any other starts at a group that began at most 2 s after the edit, even if the edit falls in a break. |
| Source | Of two live sources, the higher `source_priority` is delivered, and of equal ones the one whose first track is later. If they began together either may win, but the same one for every subscriber. |
| Change of source | An epoch is required up to the start of its successor. Another live source is required 2 s after the selected one has ended, and 3 s after it has crashed, frozen or lost its path. |
| Notices | A stall gets `TrackInterrupted` within 3 s. An epoch that never starts gets `TrackSkipped`, or its prefix a `PrefixGap`. No notice excuses a loss. |

A *break* is a time without a chain of working links from any of the publisher's relays to any of the
subscriber's, or in which the publisher does not run. A fault is *on the path* if its relay or link is on
a cheapest path between those relays. Whatever is required and missing is a violation unless a row below applies.

| Tolerance | Reason |
|---|---|
| A frame, a join or a marker may be outstanding for 2 s. | P3 gives an edit that long to reach the origin. |
| Within 5 s of a fault on the path, for 5 s. For a marker or a stop, only a fault of the subscriber's own relays counts. | Close timeout, redial and convergence must fit in half of retention (L4). |
| During a break, and 5 s after it, delivery may stall, with a notice. | The same. |
| In both cases a lower source may be delivered. | The subscriber cannot obtain the higher one. |
| A group may be lost if a break holds back one of its frames, and that frame is 10 s old 1.5 s after the break. | It expires before a redial can fetch it. |
| A relay, a link or a path that works for under 0.5 s, plus four round trips, does not end a break. | A handshake and a fetch take that long. |
| A crashed publisher may lose its last 100 ms, and what it had sent to a relay that failed or was cut off no more than 5 s earlier. | No reachable relay has those records. |
| A higher source that ends within 0.6 s may be skipped in favour of a live one. | A live source beats an ended one. |
| A frame may be outstanding for its track's [unavoidable lag](#limited-links), plus 5 s. | No combination of live paths has room for it sooner. |
| Groups may be lost that are queued while that lag is 8 s or the subscriber's `max_lag_ms`, and from 2 s before to 5 s after them. | They expire before any live path can carry them. |
| A subscriber that lags by its `max_lag_ms` may get a gap. | It asked to skip. |
| A join may get a gap for an open group above 64 MB. | Such a group cannot be joined (D1). |
| Events of two processes within 100 ms have no certain order. | Clock offset and schedule lag. |
| With link delay, each timeout except that of a stall's notice grows by four of the longest round trips. | TCP, TLS, an edit and a fetch take one each. |

A frame that arrives late but complete is no violation; it shows in `delivery_ms`. Caches are assumed to
hold one retention. A track that begins in a break needs its notice only once the break has ended.

### Limited links

A track's *unavoidable lag* comes from a model in steps of 1 s. Each requested track takes the least loaded
live paths, whatever they cost and including those of fallback relays, and loads each link once. A track
is not striped over several paths. A link carries 90% of its `mbit_s`, a frame costs 32 B more than its
payload, and higher priorities go first. Among equal priorities, the lag is the longer of those under
first-in, first-out service and under fair queueing.

A full link therefore excuses nothing while another path has room, or for a higher priority that fits. A
shorter backlog excuses only lateness, and the replay waits for it after `end`.

### Sessions and counters

Sessions are sampled at `end`, or 2 s after the last edit if that is later. No relay may then request a
prefix that no subscriber wants, unless a fault of the last 5 s lies between a former subscriber and the
relay's neighbour. Once 5 s have also passed since the last fault, the mesh is at rest: each working link
must have one session whose ends agree, and each upstream prefix must be requested by another session.
Two upstreams may have the same prefix of an origin only for different shares.
The ends are sampled in rounds, and agree if they were seen in equal states. On links between relays,
the 2 s stop is therefore checked for the last edits only; on subscribers' sessions it is checked for
every edit.

`duplicate_bytes` relies on the relays' own counters, which are read before the first fault, 5 s after the
last, in each round of `interest_moves`, and at the end. An increase needs a move of that relay's interest
since 5 s before the previous sample, a fault on its path from a publisher, or a publisher's `resume`.
After a limit, a publisher's move also explains one copy of what it published from 10 s before to 5 s after, at the relays on the
cheapest paths from its relays to its readers' relays: without faults, with those in force, and without the limited links.

On several hosts, each writes a partial report with histograms and a 32-bit fingerprint for each
session state. Merging compares the two ends of every link. A fault that is declared only at the
merge can excuse up to 256 groups of similar violations for each host; any others stay violations.

## The promise check

Lag is judged only for a track that its case declares to
have room (0.5 s), and for a subscriber with `--max-lag` (that plus one group).

No failure is marked as expected. The table in
[cases/mod.rs](../crates/trackmesh-promise-check/src/cases/mod.rs) flags each case `Ci` or `Full`. The `Ci`
cases take about 3 minutes with 4 jobs. A new case is one row and a function that builds a plan.

`overload-busy-cores` pins 30 relays and their clients to two cores, and runs 512 busy loops there for 5 s. No frame
may be lost, and every track must be on time 10 s later. No other case runs meanwhile, whatever `--jobs` is.

### Rules

| Promise | Rule | Violation |
|---|---|---|
| P1, or P2 at an edit | `AvoidableLoss` | A frame is missing and no limit below applies, with or without a gap notice. |
| | `Duplicate` | A frame arrives twice while its path stays covered, whatever events lie between. |
| P1 | `OutOfOrder`, `AlteredFrame` | A frame follows a later frame or epoch, lacks the frame before it in its group, or differs from what was published. |
| | `DifferentSources` | Two subscribers that can reach both sources of a path get different ones for 3 s. |
| | `UnexpectedExit` | A relay or client exits without cause. |
| P3 | `Disagreement` | The ends of a session keep different interest sets or routes, 2 s after the last change. |
| | `LateSend`, `StaleInterest` | A link carries a track or prefix that no subscriber behind it has requested for 2 s. |
| P4 | `SilentLoss`, `UnnamedTrack` | No event reports a missing frame, or names a missed epoch. |
| | `SilentInterruption` | A path dies, and its track has no frame or notice for 3 s. |
| P5 | `InvalidEditAccepted` | An edit with a nested or unknown prefix does not close the session. |
| P6 | `UnrequestedFrame` | A subscriber gets a frame outside its applied interest set. |
| | `DuplicateTraffic` | A relay receives a frame again, over 2 s after a fault and 0.5 s after a path change. |
| | `NeedlessDetour` | A link carries frames after its case declares that a cheaper path has room for them. |

Times that follow from a promise have a tolerance of 0.3 s. A frame or notice is missing if it has not
arrived 15 s after the workload ends. Between relays, P3 and P6 rest on what the admin API reports.

- A `track_started` cancels earlier notices for the frames from its `group` and `frame` on. It reports the
  frames before that position only if another source was selected then.
- A `prefix_gap` reports only an epoch that delivered no frame.
- A subscriber's session with no interest is a standby, if another relay in its list has some.
- The promises do not say which source is selected, or how soon. The [simulator](../docs/testing.md) checks that.

### What excuses a loss

A live path is any chain of working links from any relay in the publisher's list to any relay in the
subscriber's. The judge computes it from the topology and the faults. The loss must still be reported.

| Limit | Model |
|---|---|
| A break longer than retention | No live path within 9 s of publication, which is retention less 1 s for a retry |
| A short-lived path | Up for less than 3 round trips of the slowest link, 2 of the whole path, and 0.1 s |
| No spare capacity | At 90% of the maximum flow over all paths, the traffic queues for more than 5 s. |
| Records that died with their publisher | The check killed it, and no surviving relay must have had them. |
| A subscriber that asked to skip | It has `--max-lag`. |
| A source that is not selected | The subscriber got a frame that another publisher of the path sent within 3 s. |

## The simulator

The `sim` profile has release optimisation, overflow checks and
unwinding, so a panic fails only its own seed. A seed names the same scenario only within one commit, and takes about 85 ms of CPU time.

With `small-slices`, the work budget is a few steps, and 1 to 512 µs pass between two slices, so that input
arrives inside sliced work. The fuzz targets have the same feature.

### Random scenarios

A scenario has 1 to 8 relays in a mesh with cycles, up to 3 publishers, up to 4 subscribers and perhaps a watcher.
Links, tracks and clocks vary, encoders publish each other's paths as backups, and edits often fall within milliseconds of a fault.

| Profile | Share | Faults | Gaps allowed |
|---|---|---|---|
| `no_faults` | 1/8 | None | No |
| `live_path` | 2/8 | Of any length, but a backbone that every client can reach is spared | No |
| `short_faults` | 2/8 | Anywhere, in bursts of at most 3 s that start 9 s apart | No |
| `long_faults` | 2/8 | Anywhere, for up to 25 s, with small `max_lag` and `max_group_bytes` | With an excuse |
| `overload` | 1/8 | The same, with high bitrates and mostly slow links and slow readers | With an excuse |

The faults are crashes, power losses, drains, pauses, resets, silent cuts in one or both directions, partitions, cost changes, token
renewals, and slow links, relays and readers. Every profile but the first may also give relays the smallest cache.

### What is checked

The oracle sees what applications wrote and received, when each link worked and each process ran,
status snapshots, and the bytes on the wire. It has its own model of prefixes, on plain text.

| When | Check |
|---|---|
| Every event | Frames arrive once, in order, intact and inside the applied interest, from the required first group (P1, P2). Gaps are exact (P4), and each lost group has an [excuse](#excuses). Epochs never interleave. Only a fault closes a session, interrupts a track or causes a `PrefixGap`. |
| Every 250 ms | A stall has a notice within 3 s plus the path's delay, unless records may be queued on a slow link and no other chain has had capacity for 5.5 s. Caches keep their budgets. Removed prefixes leave working links within 2 s (P3). Only a change of path or a slow link causes duplicates (P6). |
| Before the first fault, and from 6 s after the last | Edits, listings and frames arrive within a bound derived from the link delays. Every subscriber has the best steady source, and no backup crosses a link. Each missed epoch is named, unless every process that knew of it may have stopped (P4). |
| At the end | Both ends of each session agree (P3), and every gauge returns to its starting value. |

A skip that is not final, of a running publisher's epoch, needs a break of one retention, and its deliverable frames stay required.
Each rule stands beside its code, in `crates/trackmesh-sim/src/oracle`.

#### Excuses

Only the links on a chain between the two clients that visits no relay twice can excuse anything.
A link is usable from 3 s and three round trips after its repair. A frame is *deliverable* if, before
it expired, one chain of usable links led from a process that held it to the subscriber, through any
relay in either client's list. The chain must last for the propagation bound (1 to 3.3 s), and for
2.5 s more if another link has just failed. Only the last three excuses apply to a deliverable frame.

| Excuse | Condition |
|---|---|
| `retention` | The frame is older than retention when it is reported lost. |
| `holder_stopped` | The publisher has stopped, and the frame may not have reached a relay, or such a relay has stopped or has no path. After a successful flush, the origin's crash alone excuses nothing for a subscriber that was waiting on another relay. |
| `cache_budget` | The publisher has written half of its budget since the frame, or since 2.5 s before it in a break; or it has stopped, and a relay on a chain or the subscriber has evicted records. |
| `capacity` | No chain without a slow link, relay or reader was usable throughout. A link is slow if it cannot carry the largest frame of every track in 30 ms. The oracle does not add up the capacities of slow chains; `load_routing::` tests those. |
| `max_lag` | The gap is `overload`, and the lag had reached a `max_lag` that the subscriber or a relay set, or was within 150 ms of it on a slow link. Or a frame that late by the subscriber's own arrived after the group was written. |
| `max_group_bytes` | The group is the one that the subscriber joins, and exceeds a relay's limit. |
| Unselected source (not counted) | The group began while the epoch may have appeared to run beside one of higher rank, or to stall beside another source, or in a break or behind a slow link after that. Or the epoch ended within 500 ms beside a live one, or a later one of another source started before it could arrive. |

The profiles without gaps accept only a stopped publisher, an unselected source, and a joined group
that was already older than retention.

### Scripts

A script builds a `Simulation`. The oracle allows no stall, gap or closed session until the script
announces faults:

```rust
let mut simulation = Simulation::new(1);
let [origin, edge] = ["origin", "edge"].map(|id| simulation.world.add_relay(id));
simulation.world.add_link(edge, origin, LinkConfig::with_delay(millis(40)));
let publisher = simulation.world.add_publisher("encoder", &[origin]);
let viewer = simulation.world.add_subscriber("viewer", &[edge]);
simulation.publish_track(publisher, "/league/match-17/cam-4", TrackPattern::VIDEO);
simulation.set_interest(viewer, &["/league"]);
simulation.run_for(seconds(3))?;

simulation.begin_faults();
simulation.world.restart_node(edge);
simulation.end_faults(seconds(2))?; // Every frame must still arrive.
```

`World` also works without the oracle, as in the [full-size runs](../docs/scale.md).

### Limited CPU

Computation takes no virtual time, unless a script puts nodes on a host with `World::add_host`. Its nodes and busy loops
(`set_busy_loop_count`) then share its cores in round-robin order, and each node runs the real drivers' `CpuMonitor`.
The cost of each message is an estimate, which ranks designs and predicts no throughput. The oracle treats such a node's links as slow.
`report_permanent_cpu_shortage` gives a baseline in which no node moves for lag.

### Fuzz targets

| Target | Property |
|---|---|
| `wire` | The decoder never panics, and each message that it accepts survives a round trip |
| `session` | Scripted peers of every kind cannot make a relay or a client panic, disturb another client's track, keep it working after their last message, or leave state behind in the relay |

### Limits

- Random scenarios have no limit on CPU.
- Sockets, threads and TLS (but for its round trip, with `has_tls`) are not simulated; [`bench replay`](../docs/replay.md) covers them. Connections
  have no packet loss, and a healed cut delivers its held bytes at once.
- An unanswered SYN is repeated after 1 s and 3 s. A name has one address, and a cancelled attempt never reaches
  the listener. A client whose first `connect` fails calls it again after 100 ms.
- Random scenarios keep the one-way delay between clients to at most 330 ms, and use the default
  retention and liveness timers, with tombstones of 60 s. Every peer is trusted.
- The oracle does not know which chain or which of a publisher's relays carried a frame. It assumes the
  worst of them: any slow link on any chain, and any relay in a stopped publisher's list.
- During faults, duplicates are read from each relay's counter and not from the wire.
