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

## The generated workloads, as of 38f7f8a

| Scenario | Default size | What happens |
|---|---|---|
| `match-night` | 40 relays, 6,000 tracks | Each viewer watches three cameras (about 500 frames/s) and flips, widens or narrows one about once a second. Matches and cameras have Zipf popularity. Three goals each make a region switch within 300 ms. The largest hub is killed in the last surge. |
| `edit-storm` | 4 relays, 10,020 tracks | Two edges subscribe to each other's tracks and edit at the same instants, 62 times a second. Every 3 s each widens by 5,000 routes, half of which restart with a new epoch. The hub between them is killed at an edit. |
| `snapshot-flood` | 4 relays, 10,020 tracks | At 50 edits/s, a 10,000-route prefix is first split and merged with equal coverage, then removed and added. |
| `restart-cascade` | 401 relays, 6,000 tracks | Under match-night traffic, one 400-neighbour hub restarts after 1 s of downtime, and later the other at once. Edits pause for 4 s after each restart, so that agreement can be observed. |
| `diamond` | 4 relays, 100 tracks | The relay on the cheaper of two paths is killed. With `--silent`, its link is cut instead. |
| `backup-encoder` | 6 relays, 100 tracks | A backup with a lower `source_priority` starts while the main encoder has viewers. The main one crashes, restarts, freezes and resumes, unless `--no-faults` is set. `--backup` is `other-relay` (default), `same-relay` or `none`. The edges' links are monitored. |

All scenarios use one tiered mesh. Each of up to eight regions has two cores, peered with the cores
of the other regions; pairs of hubs with up to 400 neighbours; and edges that link to both hubs of a
pair and have a high `transit_cost`. A camera has five tracks: four at 25 to 50 fps and one at
1 fps, with 200 B frames and groups of 1 to 2 s. One camera in 100 has a track of 12.5 KB frames,
and 15 in 100 start late, end early or pause.

With `--video`, a viewer takes one rendition and the audio of one camera, and changes camera about once a second.

| Track | Frames/s | Bit rate | Keyframe | `priority` |
|---|---|---|---|---|
| `1080p` | 50 | 6 Mbit/s | 300 KB | 128 |
| `720p` | 30 | 3 Mbit/s | 150 KB | 128 |
| `360p` | 25 | 0.5 Mbit/s | 25 KB | 128 |
| `audio` | 50 | 128 kbit/s | | 192 |
| `telemetry` | 1 | 384 bit/s | | 128 |

The tracks of one publisher's process with one `source_priority` are one source. Publishers run inside
the replayer: a process that has a fault is a thread, and every process connects before the trace starts.

Frame `n` of an epoch is due `n / fps` seconds after its `publish`. The epoch has frame 0 and every
frame that is due before it ends. A payload is an arithmetic progression of 64-bit words whose first
word holds the index of the `publish` event and `n`, so any host can verify every byte.

On many hosts, a region gets a contiguous block of hosts in proportion to its relays. The heaviest relays get the most cores, and a client runs with its first relay.
