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

The responder now keeps the paths of large cuts in a set that output drains
([marker-time](marker-time.md)), which also merges edits from different reads.

**The requester.** It visited its tracks three times for every edit: for resume cursors, for parking, and
for ending deliveries. Each of the three now remembers the large ranges that it has visited, until a route
is activated or the queue of edits is empty. A refusal was the alternative, but the edits are within the
rate limit. With `sub --json` receiving 100,000 tracks, 15,000 edits are applied in 3.2 and 4.5 s. Before,
one was applied in 12 s.

## Other memory that a client controls

| | Before | Now |
|---|---|---|
| Resume cursors inside the grant | 64 MiB a session | 2 MiB, about 20,000 tracks. Dropping one costs only bandwidth, so there is no refusal. |
| Withdrawn tracks, cached for one retention | Unbounded | They count toward `max_client_routes`. |
| Tracks of closed publisher sessions | Unbounded | `max_relay_entries` bounds the tracks of all a relay's publishers. One publisher that reconnects can use that up for the others, because a token has no quota. |
