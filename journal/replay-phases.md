# Where a replay's time goes

## Problem

The first table of a full-size run came from scripts beside the replayer, with windows that were chosen for one trace and roles that were read from relay names.
A relay's panic ended its host's replay, so the merge lacked that host, and the message was lost.

## Decisions

- **Each shard samples `/proc` on a thread of its own, once a second,** and the samples travel in its partial report. Reading the relays' metrics instead would
  cost their protocol threads time, and a frozen relay would not answer. Only the cores that the replayer may use count, so a pinned run shows foreign load as `other`.
- **Phases come from the data:** faults, and each second's joins against the median. Fixed windows hid a goal of one second, and a row for each second is too long to read.
  A trace with steadily rising joins is divided more than it need be.
- **Roles come from the topology,** so a trace from another generator has them too.
- **A process's busiest thread** stands for its protocol thread, whatever threads a relay has.
- **A host outlives a relay's crash.** The crash is a violation, and is not added to the faults, so it excuses no loss. A replay on one machine still stops at once, because it is cheap to repeat.

Not sampled: the relays' counters for each phase, and the CPU time of a killed relay in its last second.

Placement estimated a hub's load as a share of its edges' load. For a million viewers on 250 hosts, it gave each hub a host and put two edges of 5,000 viewers on one.
An edge now passes on at most the load of about 80 busy viewers, because further ones share their tracks.
