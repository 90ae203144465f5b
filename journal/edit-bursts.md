# Bursts of edits

**Problem.** `max_client_edit_rate` counts edits, but an edit's cost grows with the tracks and origins
below its prefixes, and one read holds thousands of edits. One subscriber that alternated between
`/league` and the empty set, within the limit, stopped a relay with 100,000 tracks for long enough to
close every session.

| Option | Result |
|---|---|
| Charge the rate limit for each track visited | Not built: it refuses edits that the guarantees allow. |
| Yield in the middle of an input | Not built: every driver would need to pause its reads. |
| Merge the edits of one input (`plane/edit_batch`) | Chosen. Each edit keeps its cut and marker. No route is activated during an input, so each path is visited once, and the role sees only the net edit. |

The longest answer time of `/v1/relay` during the burst, one run each on a loaded 32-core machine:

| Edits | Before | After |
|---|---|---|
| 2,000 | 5.64 s | 0.11 s |
| 15,000 | 19.23 s | 0.07 s |

**Still open.** Edits that arrive one to a read still cost about 3 ms each at this size, though other
sessions now run between them. A requester visits its tracks for every marker: at 15,000 edits the
subscriber itself stalled past `close_timeout`.
