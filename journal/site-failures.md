# A site fails at a goal

## Problem

In T19, half of a region's edges and hubs crash or freeze, with 30,000 viewers. The longest stalls were 1,097 ms against 600 after a crash, and 1,863 against 1,200 after a freeze. It was not known what the slowest viewers wait for.

## What they wait for

With 2,500 viewers, so that no CPU is short, the longest stalls are **441 ms and 1,128 ms**, and the worst seconds 262 and 721 ms. The protocol thus leaves 160 and 70 ms for load.

At full size, log lines in the replayer gave the times of each viewer's close and next frame. One run each on a 32-core EPYC machine, with the changes below, in ms after the failure:

| | Half | 90% | All |
|---|--:|--:|--:|
| After a crash, a viewer of a dead edge has seen the close | 100 to 114 | 158 to 172 | 186 |
| It has its next frame | 244 to 289 | 502 to 522 | 646 |
| Age of that frame, among those over 450 ms | 566 | 662 | 850 |
| The same age after a freeze | 1,046 | 1,404 | 1,708 |

**The slowest viewers wait in the queue of the surviving edge.** It gets 3,000 activations within 200 ms, and takes 450 to 750 ms for them, while 11 of the 32 cores are idle.
The slowest joins wait there in `read_edit` and `send_answer`, at a thread that is busy and not starved. The first frame is also up to 200 ms old at the failure, from the flush delay and its path.
An activation is an edit, an admission in the core, a `RESUME` from the cache, and a `RECALL` in the core with its answer. Their profile has no symbol above 4%.

## What was changed

| Cause | Change |
|---|---|
| Every client of a dead relay dialled it within 20 ms, during its own failover, and then twice a second. After the restart, all made their handshakes within a second, which delayed the running viewers in their processes. | A relay that had over 1,024 sessions is dialled only every 1 to 4 s while another has a session. Losing that session ends the wait. |
| Linux closes a dead process's sockets from the highest descriptor down: of 3,000, the newest after 3 ms and the oldest after 29 on an idle core, and up to 300 ms for a loaded edge. Links and publishers are the oldest. | Their sockets move to descriptors from 15,360. That costs a relay 128 KiB of kernel memory, and does nothing under a lower descriptor limit. |

They were measured only together. On 8 busy cores with 10,000 viewers in the region, one run each, the longest stall fell from 1,957 to 924 ms. The frames that were over 450 ms late after the restart fell from 45,000 to none,
and those of dead origins at the surviving edges' own viewers from 440 to 4.

| 30,000 viewers, one run each; no violation or gap | Worst second | Longest stall | Slowest frame after the restart |
|---|--:|--:|--:|
| `site-crash`: target | 430 | 600 | |
| `dee31c9e` | 451 | 1,081 | 475 |
| `d726be91` and these changes | 328 | **850** | 297 |
| `site-freeze`: target | 1,000 | 1,200 | |
| `dee31c9e` | 868 | 1,459 | 412 |
| `d726be91` and these changes | **1,049** | **1,740** | 983 |

**The stalls are missed, and the freeze is worse** in its one run. Neither change acts before a frozen relay's sessions close, at 2 s. Between the two commits the relay's sections were rescheduled, and the replayer got half as many threads; I did not separate those.

## Next

- A burst should reach more threads within 100 ms. An edge knows of it 450 ms before a freeze's activations, when thousands of standby sessions ask for frequent heartbeats.
- `RECALL` could follow a second later on a crowded relay. I estimate it at 40% of an activation, from its system calls. It was not built, because it adds a rule to recalls.

## A restarted edge (T20)

14,900 clients resumed on two cores of the EPYC machine with a p99 of **4.2 s, against a target of 3**, and on one core in 5.8 s, with no loss. Nothing was changed for it.
On a busy Xeon, a client cost the edge about 206 µs on a handshake thread, half of it cryptography, and an estimated 170 µs to open and resume. Those who have resumed take up to one of the two cores, even with a write every 200 ms.
That is about 7 core-seconds, where the target allows 6. TLS resumption would save the signature, 14% of the handshake thread, and [its costs remain](reconnection-storms.md#tls-resumption-was-not-built).
