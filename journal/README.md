# Journal

Each entry has one decision: its problem, the options with their numbers, and the wrong guesses. Entries describe the commits that they name. [`bugs/`](bugs) has one entry for each bug.

## Measurements

- [Where the time goes](where-the-time-goes.md)
- [Runs on 250 hosts, from origin filters to worker threads](full-size-runs.md)
- [Runs on real machines, up to 0.3.0](scale-runs.md)
- [The bottleneck at each size](scale-bottlenecks.md)
- [Simulated runs at full scale](scale-simulation-runs.md)
- [Benchmark runs in full](benchmark-runs.md)
- [Comparing trackmesh with Zenoh, NATS and moq-relay](peer-comparison.md)
- [The driver of the hub benchmark](hub-benchmark.md)
- [What the fixes of 0.5.0 cost together](cost-of-fixes.md)
- [Overload, checked on real machines](overload-check.md)
- [Replaying crash loops, slow hubs and rolling restarts](crash-loop-replays.md)
- [Where a replay's time goes](replay-phases.md)
- [The replayer](replayer.md)
- [Which hop made a join slow](join-timing.md)

## Threads, memory and the cost of a frame

- [Dividing a relay's work between threads](threads.md)
- [Responders on workers](worker-responders.md)
- [Running the workers on threads](worker-threads.md)
- [Scheduling the exclusive sections](section-schedule.md)
- [A hub under a crowd, and the cost of its frames](hub-throughput.md)
- [Logs that other threads read without a lock](shared-logs.md)
- [Ingest in batches, and in two phases](ingest.md)
- [Live records are pulled at the flush, from one shared ring](pulled-records.md)
- [The cost of a join](cheap-joins.md)
- [Fewer searches for each join, and fewer misses for each flush](join-searches.md)
- [Sealing and opening TLS records](tls-records.md)
- [Transport](transport.md)
- [When to flush](flush-policy.md)
- [Batching from the publisher](batching.md)
- [Dense edges at a goal](dense-edges.md)
- [Thousands of subscribers on a thread](subscriber-groups.md)
- [A site fails at a goal](site-failures.md)
- [How often sessions send heartbeats](heartbeat-intervals.md)
- [The memory of the cache](cache-memory.md)
- [The default cache size](cache-size.md)
- [Splitting the protocol core](core-modules.md)
- [Logging that never blocks](logging.md)

## Routing and failover

- [Routing](routing.md)
- [Bounding the router's work](routing-work.md)
- [Origin filters](origin-filters.md)
- [How many equal-cost hubs carry one origin](equal-cost-paths.md)
- [What a join waits for in restart waves](restart-waves.md)
- [A slow failover interrupts tracks, and keeps their routes](slow-failover.md)
- [Paths that fail in turn, and the tail of a lost origin](standby-upstreams.md)
- [A track with two origins arrives once](second-copies.md)
- [Many prefixes under many origins](prefix-floods.md)
- [Scans of a whole link](sliced-scans.md)
- [No code sees a closed session](closed-sessions.md)

## Overload and slow paths

- [One budget for reactions to a shortage of CPU](reaction-budget.md)
- [Admission by load](load-admission.md)
- [Load-aware routing](load-aware-routing.md)
- [Hubs and cores on slow hosts](slow-hosts.md)
- [A peer that is slow is not dead](slow-peers.md)
- [A session that waits for the CPU ranks in rounds](late-ranking.md)
- [A session that is behind serves its cursors in rounds](late-rounds.md)
- [A break that is longer than the cache](cache-collapse.md)
- [Reconnection storms](reconnection-storms.md)
- [Moves between relays that do not feed the overload](relay-moves.md)
- [When relays and clients move, as of 38f7f8a](move-policy.md)
- [Long links, and links that a surge fills](long-links.md)
- [BBR behind a queue that other traffic fills](shared-queues.md)
- [One TCP stream for each neighbour, under packet loss](packet-loss.md)
- [Catching up after a restart, on a saturated link](catch-up.md)
- [Lag figures for slow tracks](lag-figures.md)

## Delivery, edits and notices

- [Delivery: one cache, many cursors](delivery.md)
- [The marker cut](marker-cut.md)
- [Marker time in an edit storm](marker-time.md)
- [Bursts of edits](edit-bursts.md)
- [Rewind and fetches of past groups](rewind.md)
- [A wait at any hop reaches the subscriber as a notice](stall-notices.md)
- [Naming what a break hid](missed-tracks.md)
- [Records that are owed after an outage](owed-records.md)
- [Who decides a `PrefixGap`](origin-histories.md)
- [A flush lasts one retention](flush-duration.md)
- [What a full publisher cache loses](eviction-order.md)
- [Wire version 3](wire-version-3.md)
- [Sharing a mesh with release 0.1.0](rolling-upgrade.md)
- [Bounds on every message](message-bounds.md)
- [Fixed limits and edge cases, as of 38f7f8a](fixed-limits.md)

## Sources and epochs

- [Many epochs, colliding keys, large messages and a full cache](epoch-counts.md)
- [One order for the epochs of a path](epoch-order.md)
- [Facts for the order and the choice of epochs](epoch-selection.md)
- [A source runs one epoch of a path at a time](one-running-epoch.md)
- [An encoder that loses one track](continuous-tracks.md)
- [A source that hangs without a history](silent-sources.md)
- [The subscriber's policy in full](subscriber-policy-tables.md)

## Clients

- [The cost of a viewer in the client library and the replayer](client-cost.md)
- [The client library's driver](client-driver.md)
- [A client's moves must not feed an overload](client-moves.md)
- [Clients probe their standby relays](client-probes.md)
- [One client on two relays](client-splits.md)
- [A publisher divides its tracks between two origins](publisher-splits.md)
- [One dial policy](dial-policy.md)
- [A client leaves a slow relay](slow-first-relay.md)

## Security and operation

- [Identity: certificates, tokens and the admin credential](identity.md)
- [Revoking access](revocation.md)
- [Reloading each file by itself](partial-reloads.md)
- [The admin API and diagnosis](admin.md)
- [A deny list at a URL](fleet-deny-lists.md)
- [Hubs by DNS name](fleet-discovery.md)
- [Drift, targets and the crawl](fleet-monitoring.md)
- [Limiting a token's sessions](token-limits.md)

## Checks

- [The simulator](simulator.md)
- [The simulator charges for CPU](simulated-cpu.md)
- [Failing seeds are saved as files, and fixed by kind](seed-diagnoses.md)
- [Narrowing the oracle's excuses](oracle-excuses.md)
- [A checker that knows only the trace](checker.md)
- [A promise check that shares nothing with the product](promise-check.md)
- [The promises, by id](promise-ids.md)
- [Defects stay defects, and no promise is narrowed for them](promise-defects.md)
- [What the three checks require and tolerate, as of 38f7f8a](check-tolerances.md)
- [Changes to checks since e462f3f](check-changes.md)
- [Independent checks of the worker threads, batching and the fleet jobs, under load and faults](check-under-load.md)
- [Checks that failed now and then](flaky-checks.md)
- [Suspected defects](suspected-items.md)

## The gateway and viewers

- [Camera flips](camera-flips.md)
- [The Media over QUIC gateway](gateway.md)
- [Admission and memory at the gateway](gateway-admission.md)
- [One cursor for a worker's viewers](gateway-feeds.md)
- [Listings, and moq-transport viewers](gateway-listings.md)
- [A refusal that Chromium survives](gateway-refusals.md)
- [Gateway restarts and drains](gateway-restarts.md)
- [One encoder for each broadcast](gateway-sources.md)
- [Viewers per core at the gateway](gateway-viewers-per-core.md)
- [The reference player](reference-player.md)
- [Switching renditions at a group boundary](rendition-switch.md)
- [Replays and clips](replays.md)
- [What one viewer got](viewer-diagnosis.md)

The scripts that an entry of a fixed bug names were deleted where a Rust test covers it. `de8f1d83` has them all in `e2e/cases`.
