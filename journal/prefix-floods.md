# Many prefixes under many origins

## Problem

Three subscribers each set 65,536 prefixes below a match that 24 origins claim. That is 4.7 million pairs of an origin
and a prefix, expanded inside three calls. The relay missed its heartbeats, its clients reconnected and sent the same
edits, and a fourth viewer lost 45 to 67% of its frames.

## Options

| Option | Result |
|---|---|
| Request the parent prefix upstream | Forwards tracks that nobody wants, against P6 |
| Count each origin toward `max_client_prefixes` | Refuses sets that are valid today, even after they were accepted |
| Slice the work only | A small edit would still wait behind megabytes in the socket |
| Slice it, queue it for each client, and pace it (chosen) | Below |

Only the last was built.

- The cut is a sequence of logarithmic steps. Its session's input waits, so the edit stays atomic.
- Each client has a queue of net changes. A removal waits only for the additions that overlap it, so the queue is bounded.
- Upstream edits are no longer queued. They are built from the difference between demand and what was requested, when
  the socket has capacity. This replaced the unsent changes, the batch of edits and each previous upstream's copy of its
  prefixes. A failover marks one scope.
- A client that does not fit in `max_relay_entries` is refused. If a few large clients have filled it, the largest gives way.

## Measurements

The fourth viewer's worst delivery time in `isolation-huge-interest-sets`, on real processes. None of these lost a frame.

| | ms |
|---|--:|
| Paced by markers | Usually 30 to 85; 500 and 1,045 in two of six runs |
| Additions also paced by `SYNCED` | 36 to 46, three runs |

Markers pace one hop. A saturated hub answered them faster than it read the origins' listings, so the queue moved to
those links, in front of the frames.

`GET /v1/sessions` copied every prefix under the relay's lock, and is now sliced. A stall of 0.3 to 0.8 s at the first
sample stayed after that: the check parsed 120 MB of JSON on the threads of its own proxies. The figures above exclude
that period, and a run with the corrected check has a worst time of 40 ms.

## Still weak

- A hub takes about 13 µs for each pair, mostly comparing paths in B-trees, so the three need about a minute to sync.
- Replacing a prefix by its 100,000 children is one edit on a link, whose input waits until it is applied.
- A transit relay cannot refuse one prefix, so two edges can still exceed their hub's upstream limit together.
