# Which hop made a join slow

## Problem

At full size, cold joins had a p99 of 451 ms above their round trip even on the hosts that lost no CPU. One slow relay delays everyone behind it, and no report said which.

## Built: what the subscriber sees

The replay report divides the slowest 1% of joins at two events that every subscriber has, so it needs no message and costs the relays nothing.

| Wait | Points to |
|---|---|
| Edit to marker | The subscriber's thread, its link or its own relay. A marker never waits for an upstream. |
| Marker to first frame | The edits on their way to a relay that has the track, and the open group on its way back |
| First frame to the newest group | A live stream that lags somewhere between the origin and the edge |

It names the edge and the origin of the five worst joins, and gives the load of the hosts with the slowest joins in that second. It cannot tell the hubs of one path apart, and operators do not get it.

## Designed, not built: each relay times its own hop

| Option | Why not |
|---|---|
| A trace id and timestamps in `EDIT` and `ANNOUNCE` | Relays merge the demand of many viewers into one edit, and batch it, so an id has to be kept for each prefix. A sample must be chosen before it is known to be slow, so 1% sampling finds 1% of the slowest. Times need synchronized clocks. |
| A probe along the path, as `trackmesh trace` does | It measures the queues of a later moment, and a goal lasts a second. |
| **Local spans, joined afterwards by origin and prefix** | Chosen. No wire change, so it works in a mesh of mixed versions, and a relay keeps a span once it knows that it was slow. |

A relay has one *span* for each downstream edit that adds a prefix. All its times are on that relay's clock:

| Time | Taken |
|---|---|
| `read_at` | When an I/O thread read the bytes. The driver must pass it with the input, because the wait for the protocol thread is the likeliest cause. |
| `applied_at` | At the cut |
| `requested_at` | When the upstream edit that first covers the prefix is encoded. None for a cached join. A join that finds that edit in flight refers to it. |
| `marker_at`, `listed_at` | At that edit's `MARKER`, and its first record or `SYNCED`, each with its own `read_at` |
| `encoded_at`, `written_at` | When the first record for the downstream session is encoded, and when the socket has accepted it |

The relay's own share is the span less `listed_at - requested_at`. That interval, less the upstream's span, is the link and the kernel's queues, and the session's round trip is its limit.
Only differences on one clock occur. The thread's wait for a core in that interval, which the CPU monitor already samples, separates a busy relay from a starved one.

- **Cost.** The responder already times markers and joins for its histograms. A span adds four stores to that state for each edit, not for each track, and nothing for each frame.
- **Retention.** Histograms of the three shares go to `/metrics`. A ring keeps the 16 slowest spans of each of the last 60 s, and one in 256 of the others, in under 100 KiB that is allocated on first use.
- **Joining.** A span has the upstream's relay id, and both edit ids. `GET /v1/joins?edit_id=N&peer=ID` finds the next span. The cause of a slow join is slow itself, so its relay has kept it, unless 16 others were slower there, and then its histogram for that second answers.
  `trackmesh trace --slow-joins` follows those links. `replay-host` reads each relay's ring at the end, and `merge` joins them.
- **Tests.** In the simulator, a host with a long slice or a link with a queue on a chain of three relays must get at least 80% of the excess attributed to it.

The order of work is: `read_at` in the endpoint's input, the spans and histograms, the admin endpoint, and then the two readers. It was not built yet because the responder, the flush policy and the I/O threads, which it instruments, were being replaced.
