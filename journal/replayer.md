# The replayer

## Problem

One command must run 2,000 relay processes and their clients, leave nothing behind, and also run on 1,000
hosts with no coordinator. A process has 20,000 descriptors, and an address pair 28,000 ephemeral ports.

## Decisions

The alternatives in this table were rejected by reasoning, not built.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Unit of work | A shard: some relays, the clients whose first relay they are, and the proxies of the links that they dial. Shards share only the trace and a start time. | A coordinator that sends events: its lag and its failure would be part of every result. |
| Addresses | One reserved port, and two addresses in 127.0.0.0/8 for each relay. One descriptor reserves all 4,000 listeners, across kills and beside other replays. | Bind, close and pass the port on: racy. Hold 4,000 ports: a fifth of the descriptors. |
| Orphans | The child asks for `PR_SET_PDEATHSIG` and then checks its parent's pid. | `pre_exec` needs `unsafe` and forces `fork`, which copies the page tables of a 950 MB replayer at each restart. |
| Temporary files | A shell blocks on a pipe, and removes the directory when the pipe closes. | Destructors do not run after SIGKILL or `panic = "abort"`. |
| Event timing | One thread with a blocking timer dispatches client events. | Tokio's 1 ms timer would add its rounding to every black-screen sample, and a cached join takes 1 ms. |
| End of a sharded run | A fixed timetable that every shard derives from the trace. | Stopping when the local clients are done takes paths away from other shards. The cost is about 10 s a run. |
| Peak RSS | `VmHWM`, read before each signal. | `ru_maxrss` starts from the parent's size at `exec`. |

## Measurements

- Clock offsets between 20 hosts were -12 to +22 ms, a large part of a 50 ms target. Each host therefore
  takes the fastest of 16 UDP exchanges with the first host.
- Schedule lag p99 was about 3 ms on 100 and on 1,000 hosts. The median of 1.5 ms is the publishers' timer.
- A publisher costs about 3.7 µs a frame with 15,000 tracks on a loaded machine, spread over code that
  touches per-track state. The largest single cost of subscribers is the context switch (18% of their time).
- When relays saturate one machine, the replayer's publishers fall behind too: lag reached 23 s. The
  report shows it, and such a run measures nothing else.
- 20,000 subscribers on 20 relays, in several shard processes on one quiet machine, gave no violation and a
  lag p99 of 84 ms. At a load average near 70 the same trace lagged 1.4 s and had 1,042 violations.

## Wrong guesses

- A 20 s lead before the start time was too short for copying the binary and generating the trace on 100
  hosts: 99 refused to start. A 14 s lead without the copy left no time to measure clock offsets.
- Outside faults were expected within a second of their plan. They came 7 s late on 100 hosts, and on 1,000
  a partition took 16 s to apply. `bench merge` accepts the actual windows, but a window given to the hosts
  cannot be withdrawn, so those runs excuse the affected paths in both.
