# The default cache size

## Problem

Every cache defaulted to 1 GiB, which is 4.1 s at 2.1 Gbit/s against a retention of 10 s. Nothing said so, `pub` had no
setting, and in a container with less than 1 GiB the bound did not protect the process at all.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| A larger constant | Wrong for a small container, and again for a faster link. |
| A share of the memory that is free at start-up | It depends on the order in which processes start, so a restart changes it. |
| Memory divided by the relays on the host | A relay cannot know them, and traffic is uneven: among 2,000 relays, a hub would get 1/2,000. |
| A quarter of the cgroup or physical limit | Chosen. |

The bound reserves nothing, and retention limits what a relay uses, so small relays stay small: an idle one has 788 KiB of
anonymous memory with a bound of 33.8 GB. A quarter leaves room for a publisher, a gateway and a relay on one host. More than
four processes that each fill their bound can exhaust a host, so those need a cgroup limit or `cache_bytes`. Below 4 GiB,
the default is smaller than it was.

The warning uses the age of the newest evicted record, and not the eviction counter. Evicting records older than one
retention loses nothing that a failover needs.

## Result

One `pub` sends 50 tracks of 30 frames/s and 175,000 bytes (2.1 Gbit/s) for 12 s through two relays. The subscriber's relay
is stopped for 4.5 s. Release builds alternate on a shared 32-core machine with 126 GiB.

| Build | Gap events in three runs |
|---|---|
| `b10e857` | 50, 50, 51 |
| A quarter of memory | 0, 0, 0 |

The second build also has wire version 3.
