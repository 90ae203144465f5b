# The memory of the cache

## Problem

Clearing new pages took 8% of the protocol threads at full size, and a relay kept the memory of its highest peak for ever.

## Wrong guess: the pages are not being reused

In a replay with 20 relays, they had 134,000 page faults in the first 15 s, and about 4,000 in each later 5 s. The heap already reuses expired segments. The faults are the growth to
one retention, which dominates a short run, and only a smaller cache would avoid them.

## Returning memory

| Option | Result |
|---|---|
| `malloc_trim` after a peak | Not built. It holds the arena's lock while it frees every page, so the pause grows with the peak. |
| `madvise` on each freed segment | Not built. A segment of 6 KB has at most one whole page. |
| Blocks that are filled in order of time | Not built. One idle track's open group retains a block, and eviction is not in order of time, so `cache_bytes` would bound nothing. |
| Blocks of 1 MiB with slots of one size | Chosen (`cache/memory.rs`). |

Capacity is only an estimate of one second, so rounding it to a power of two wastes nothing, and seven sizes suffice. The first open block is filled first, so the others drain, and an
empty block is unmapped at once. One in 16 is kept as a spare. A cache below 32 MiB has no pool, so small relays stay as they were.

One relay carried 100 tracks of 5 Mbit/s for 14 s, beside 100 small tracks that continued. Resident MiB, in one run of each:

| | At the peak | 14 s later | 28 s later |
|---|--:|--:|--:|
| `a244c1b` | 729 | 758 | 758 |
| With the pool | 755 | 85 | 79 |

It also gains 3 to 9% of ingest and 35 to 40% of the sweep (`ingest.md`), probably because segment headers are now adjacent.

**Limit:** `cache_bytes` counts slots, not blocks. Spare and partly used blocks add to it, and a long-lived segment retains its block for other segments of its size.

## Huge pages

They gained nothing on AMD EPYC, but 19% of ingest on an Intel virtual machine. `glibc.malloc.hugetlb=1` would give every idle relay a few huge pages, and lets a page fault wait for compaction.
Instead, a process above 64 MiB runs `MADV_COLLAPSE` on a background thread, for the ranges that are seven eighths resident (`trackmesh-service/src/huge_pages.rs`).

The hub benchmark with 1,500 viewers on two cores, alternately with `PR_SET_THP_DISABLE` and without, on a busy machine:

| | ns a delivered frame | Busiest thread, cores | MiB |
|---|---|---|---|
| Without huge pages | 932, 924, 898 | 0.54, 0.54, 0.53 | 1,162 |
| With them | 886, 869, 826 | 0.48, 0.48, 0.45 | 1,165 |

An access waits while its 2 MiB are copied. Black-screen p99 was 4.75 to 9.25 ms without and 3.75 to 11.5 ms with them; the warm-up, in which most are copied, was not measured.

### Only for a busy process

On a quiet 32-core EPYC virtual machine, conversions took 12% of the relays' samples in `match-night --relays 200 --tracks 30000`, and joins waited for them.
One run with them had a black-screen p99 of 238 ms and a schedule lag p99 of 279 ms; one without had 11 and 3 ms. That is probably the unexplained 60 ms of [an earlier run](where-the-time-goes.md).
A relay now converts only while it uses three quarters of a core. The replayer no longer does, which costs it about 4% in a cup final.

The conversion was later [removed](hub-throughput.md#why-there-were-two-states), because a crowd started it.
