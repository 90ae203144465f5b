# A hub under a crowd, and the cost of its frames

## Problem

On 8 cores a hub served 40,000 viewers of small frames only if they arrived within 4 s. A crowd that arrived within 1 s left it behind for over 10 s, at a load that it could carry.
A frame cost about 420 ns, against 130 to 175 in the bare prototype.

## Measuring

"Xeon" is a 32-core machine that also ran builds, with the hub on 3 pinned cores and 100 to 200 sessions. "EPYC" is a quiet 32-core machine (Zen 3), with the hub on 8 cores and 400 sessions.

- The Xeon's speed varied by 20% between runs. A **scaled** cost is a part's share of the profile, scaled so that AES-GCM is 25. That is about its nanoseconds a frame, and repeats within about 5%.
- Each wake-up there waited up to 3 ms for a build's time slice, whatever the priority. With `sched_setattr` and a slice of 100 µs, three threads waited 0.05 to 0.2 cores in place of 0.6.
- `--timeline 300ms` prints the seconds after a change of load, which a step's totals hide.

## Why there were two states

| Cause | Evidence | Change |
|---|---|---|
| **The crowd started a conversion to huge pages.** A relay converted its memory once it used three quarters of a core. | In one profile of a crowd's first second, that thread had 38% of the hub's samples. It copies the whole cache of 1.2 GB, and holds the address space's lock, which growing tables need. | Removed |
| A session that was behind ranked its cursors, and read single frames from cold logs. | Scaled cost 329 against 260, at the same load | Rounds in place of ranks (`8dfc0753`). Afterwards one such profile had 276, of which about 10 were a test's busy loop. |
| A session's move stopped all threads for 2 to 3 ms. | [Earlier runs](worker-threads.md#wrong-guesses) | [Moves on the target's thread](section-schedule.md) |
| Sections grow under load, and saturated workers spun during them. | On the EPYC: 0.10 of the time at 2,000 viewers, 0.17 at 30,000 and 0.20 to 0.25 in a backlog. 1.0 to 1.5 of 7 workers were blocked. | [Deferred writes](#writing-during-a-section) |

From 2,000 to 45,000 viewers within 1 s on the EPYC, which was above that build's capacity. One run each, in M frames/s for each interval of 0.6 to 0.7 s:

| | 1 | 2 | 3 | 4 | 5 | 6 | Blocked workers |
|---|--:|--:|--:|--:|--:|--:|---|
| With the conversion | 1.4 | 2.3 | 4.1 | 19.0 | 11.0 | 1.5 | 1.0 to 4.5 |
| Without it | 7.0 | 8.0 | 11.7 | 15.9 | 17.0 | 17.8 | 1.1 to 2.2 |

Removing it costs up to 6% on a Xeon, by the earlier runs. Here the copies of chunks took a scaled 27 against 23, and the totals were within the noise. [On the EPYC](cache-memory.md#huge-pages) it had gained nothing.
Converting only the heap would keep most of that gain with a twentieth of the copying, but would still block page faults in a crowd.

**A crowd still has an inherent backlog.** A new viewer joins about 20 tracks, and each join sends about 25 frames of its open group. On the Xeon, 27,000 viewers who arrive within 1 s need about 4.2 cores for that second, and 2.4 afterwards.

## Writing during a section

Sealing and system calls need no lock, so a worker with further output kept four calls' output unwritten. On the EPYC those are only a quarter of a worker's time, and covered about 40% of the sections.

| Rule | Blocked workers |
|---|---|
| Always keep 4 calls | EPYC: 1.15, 1.08 and 1.18 of 7, at three loads |
| Keep up to 8, in the 1.5 section lengths before a section | EPYC: 1.09, 1.15 and 1.48. No gain: that time yields too few writes. |
| Always keep 4 calls | Xeon, with a busy loop that makes sections 0.19 of the time: 0.32, 0.31 and 0.33 of 2 |
| **Keep up to 16, in the 4 section lengths before a section** | The same, alternately: 0.09, 0.18 and 0.14 |

That returns about 9% of a saturated worker's time. A relay with short sections, as with video, now defers almost nothing, and seals each batch while it is in the CPU cache.

## The cost of a frame

Scaled costs on the Xeon before these changes, with 130 viewers on each session. The total was 277 to 287.

| Kernel: TCP, zeroing pages, copying | TLS | Queueing chunks | Copying them | Edits and routes, with their trees and allocations | Open groups | Ingest | Other |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 71 | 25 | 26 | 39 | 55 | 10 | 23 | 32 |

| Change | Scaled cost | |
|---|---|---|
| The ring holds each chunk as it is sent, and the copy prefetches the cursor's flags | 26.1, 26.3 to 20.1, 21.7, 22.8 | Kept |
| A worker lists the readers of 32 feed entries, and then visits them in one loop | 25.6, 25.7 to 20.2, 18.5, 21.3 | Kept |
| Paths are built on the stack, because `calloc` bypasses glibc's thread cache | Allocator: 6.8, 6.9, 7.7 to 5.0, 6.1 | Kept |
| A linked list of each session's records, which its responder takes in one call | About 22, against 20 | Lost |
| Larger writes under load: an eighth of the tokens for each byte, and an urgent flush at 96 KiB, with no poll within a round | Kernel 3 less; the total rose from 234 and 254 to 246 and 249 | Lost: colder copies cost as much |
| Prefetching the segments whose rate the sweep measures | Sections 0.18 to 0.20 of the time with and without | Lost |

Together the three changes that were kept take about 5% off a frame.

### Wrong guesses

- **"The loops are bound by their instructions."** Queueing a chunk takes about 110, and sorting by session cut most of them, for no gain. Output streams about 1 GB/s through each core's cache, so a session's state is cold at every visit, and the cost follows the cache lines.
  By that count, a bitmap of tracks for each session in place of the lists of readers would save only a fifth of the lines, so it was not built.
- **"Huge pages do nothing here."** A trial that forced them changed nothing, because the relay had already converted its memory. Only a profile of the crowd's first second showed that thread.

## What stands in the way

- **A join still takes about 6 µs on the Xeon, where the aim was 3.** An edit takes about 40 µs in some twenty structures, none of which is over a fifth of that. [Earlier work](join-searches.md) found the same.
- **Subscribers cost a fifth more than links** on the EPYC: 497 against 409 ns a frame at 30,000 viewers, in one run each. Their first and last holders of a prefix need a section, which then takes 0.17 of the time against 0.12.
- **Commits are about half of a section, and the sweep a third.** Records that were visible before their commit would remove most of the blocking, and need a feed and a ring without the lock.
- **One saturated worker fails a step**, so the highest passing load leaves about a core idle.

## Results

[The manual](../docs/performance.md#one-hub-t9) has the alternating searches of `a244c1b` and `4fac3069`. Their highest passing steps on 8 cores, with subscribers:

| Viewers | Black screen, delivery p99, ms | M frames/s | Cores | ns a frame | Sections | Blocked workers | Next step |
|--:|---|--:|--:|--:|--:|--:|---|
| 27,509 | 8, 14 | 12.6 | 6.3 | 501 | 0.15 | 0.84 | 30,000: 55, 225 |
| 50,453, at the second attempt | 21, 32 | 20.1 | 7.2 | 356 | 0.13 | 0.72 | 55,019: 39, 188 |
| 35,676 | 20, 27 | 15.6 | 6.9 | 440 | 0.15 | 0.89 | 38,904: 31, 114 |

- **The aim of 62,500 is missed.** The same 30,000 viewers took 431 to 568 ns a frame in the three rounds, and the baseline varied with them, so the machine's speed presumably did.
- An overload no longer halves the output: 60,000 viewers got 21.0 and 21.8 M frames/s, with 0.75 and 0.78 workers blocked. Before the rounds and the deferred writes, on another such machine, they got 10.9 M with 1.5 blocked.
- On 16 cores, 91,700 viewers took 14 cores, of which 2.5 were blocked.
- **With links, no worker started.** `c1562e71` keeps a relay with many links and no demand on one thread, and the demand omits a relay's own tracks. Requiring an empty cache too should fix that, and was not run.
  No test starts workers by load on an origin with many links.
- **One core reached 1.6 times the baseline**, where an earlier series had 5.2. The baseline served more than then, and the new build less. It failed on black-screen time with 0.87 to 1.0 cores, beside an 8-core search and with its driver on the next three cores. That is not diagnosed.
