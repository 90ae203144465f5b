# Fixed limits and edge cases, as of 38f7f8a

A user cannot set these and rarely meets them, so the manual omits them. `message-bounds.md`, `sliced-scans.md` and the `gateway*.md` entries have the reasons.

## The relay

| Key | Default | Bounds | Beyond it |
|---|---|---|---|
| `max_client_routes` | 1,000,000 | One publisher's tracks, over all the sessions that have its name and publish grant. A track counts while it is cached: about twice `retention` after it ends or its session closes. | `too_many_routes` |
| `max_relay_entries` | 4,000,000 | Prefixes, and separately routes, on one link; the cached tracks of all a relay's publishers. Those with equal publish grants share half of it, or `max_client_routes` if that is more. | `too_many_prefixes`, `too_many_routes` |
| | | Less 1/128: the distinct prefixes that a relay requests, counted once for each origin that claims them | `too_many_prefixes` for the client that does not fit. If that has at most 256 prefixes and another has more, for the client with the most. |
| `cache_bytes` | [A quarter of memory](../docs/configuration.md#cache-size) | Cached records. A value below 256 KiB is raised to that. | Records are evicted, first those that every reader has passed. |

| Limit | Value |
|---|---|
| Time from `accept` to `HELLO` | 5 s; 500 ms while the relay has been unable to accept connections for 250 ms |
| Connections between `accept` and `HELLO` | 4,096, or half the descriptor limit. They do not count toward `max_sessions`. |
| Descriptors | The hard `RLIMIT_NOFILE`, to which the relay raises the soft limit. A session takes one. |
| Unused resume cursors of one session | 2 MiB from a client and 64 MiB from a relay. Older ones are dropped, which costs only bandwidth. |
| Epochs of one path | 1,024 announced on a publisher's session (`too_many_routes`). 8,192 cached from all a relay's publishers (`too_many_epochs`, and the publisher redials). |
| `SEEK`s of one client session that covers n tracks | 64 + min(4n, 1,024) + n/16 per second, with a burst of 4n. Further ones are dropped, and the subscriber repeats them. |
| Queued messages of one session | 20% of its bytes for queries while records wait, and 20% for others. 8 MiB that cannot be dropped close it (`send_timeout`). |
| `FLUSH`es of one session with n tracks | One in 10 ms + 10n µs. Further ones are combined with the next. |
| Prefixes in which an origin watches for other sources of its tracks | `max_relay_entries` / 1,024 exact ones. Further ones are truncated, and receive more routes. |
| A token's `subscribe` prefixes | 32 KiB in NFC (`too_many_prefixes`) |
| Credentials | 1 MiB for each PEM or JWKS file, 4 MiB for the deny list, and 16 token keys |
| Listen backlog | `net.core.somaxconn` |
| Log lines of one kind | 1 to 500 in 10 s. The next line's `suppressed_count` gives the number dropped. |
| Log lines that wait for stderr | 1 MiB. Logging never blocks: further lines are dropped, and a warning gives their `dropped_count` once stderr accepts output. An exiting process waits 500 ms for stderr. |

The admin server keeps 64 connections, and closes the oldest to admit another. A request head may take 10 s and
64 KiB. Listings run one at a time, for up to 15 s.

### A bad file at a reload

| Bad file | What is in force |
|---|---|
| The deny list | Its previous entries, and the valid entries that can be read from it. Nothing is lifted. |
| A token key file | Its previous keys. A file must keep at least one usable key, so to revoke the only one, replace it. |
| The certificate or its key | The previous pair, with the new CA file if that has the pair's CA |
| The CA file | The previous CAs, certificate and key |
| The configuration file | All of its previous settings. The files that those name are read again. |

A subscriber that is disconnected while a prefix is denied sees its track end as `lost`.

### Unfinished work

| Work | While it is unfinished |
|---|---|
| Input | It waits in the session's backlog. At 256 KiB, the driver stops reading that session. |
| A large edit | Its session decodes no more input, and gets records but no route changes. Those go out between two edits. |
| A client's many prefixes | They wait in that client's queue while an upstream has 4,096 changes without a marker or `SYNCED`. A small edit passes them, also at a newly claiming origin. |
| Listings, parking, claims, failovers | Markers do not wait for them; `SYNCED` does. |
| A closed session's tables | Its slot is not reused. |

Messages that are not built from state wait in the session's `outbox`, which is bounded in bytes. `session/link_share` bounds their share of the link.
A client reports an edit before it visits the tracks that the edit uncovers. It does that, and a reconnect, in one call.
Hash tables whose keys a peer chooses have random seeds, and large ones grow one shard at a time.

### Local policy in the protocol crate

- **E3** Neither a route nor a cursor names the prefix that covers it. Only `FETCH` names a route in the other direction, and gets `CANCELLED` if it lost a race. The two directions share no state, so crossing edits do not interact.
- **E9** A relay limits the route changes that a subscriber's marker can wait behind. It follows each batch of them with `PING`, and sends only records while the answers are overdue (`relay/route_window.rs`).
- **D1** Over its budget, a cache first evicts closed groups that every reader has passed, and keeps end records (`store/evict.rs`).
- **D11** A saturated session serves running tracks and repairs by `priority`, and favours low rates within one. It starves no track, join, repair or route change (`responder/scheduler.rs`). While records wait, queries get at most 20% of it, and other queued messages another 20%. After 32 KiB of answers to a client, a relay sends `PING`, and no more until they are acknowledged. A full queue drops messages that their senders repeat; 8 MiB of others close the session with `send_timeout`.
- **S2** A publisher applies the same test to its own writes, and may itself announce *stalled*. A source with too few records to have an interval stalls once the epochs that it holds have had a new record in three probes (D10), one a second. The origin also applies the test to each `continuous` track alone, with 3 s while it has no interval. While such a track is overdue, its source is stalled if a lesser source has a live or held epoch of any of its paths.
- **L1** A neighbour's second timeout in a row is longer, so that no period of failures stays in step with it.
- **L8** A client does not move while it is itself short of CPU, or to a relay whose `HEALTH` has `is_short_of_cpu`. It moves to one with `has_saturated_upstreams` only if that is the far end of the reported path, or its own session is overloaded. A token bucket bounds its moves (`client/`).
- Two distant relays that share an id, publish nothing and carry no transit are not detected.

## The gateway

A source that returns within the group in which it was left resumes at
its next group, so that no frame arrives twice. A catalog, or a track that begins no group within 10 s, starts its group again.

A client continues a track only between announcements with the same first hop, so every gateway derives that from the
broadcast's name and source. In these cases a drain retracts the broadcast and announces it again instead, as a switch does:

- The client's MoQ version or stack carries no hop ids, such as moq-lite 02 and moq-transport 14.
- The encoder's old session was lost before its new one was live.
- The broadcast has no catalog and several publishers.
- The encoder started the broadcast within 20 s of retracting one on the same session.
- The source changed, or restarted a track, while only one of the two gateways had viewers or waiting requests. An ordinary switch between a main and a backup is not affected.

A mesh track is sequential, so overlapping MoQ groups are forwarded one after another. An open group
that delays a newer one by 5 s is aborted. A group waits 100 ms for a missing predecessor. One that arrives later is forwarded before the next new one.

When a source returns, viewers get its open group from the start, an unchanged catalog included. For that the
gateway keeps the open groups of the last four lost or superseded epochs of each viewed track.

A mesh group holds one MoQ group. The exception is mesh group 0 of a media track, which holds its first
2 s, so that a viewer who was waiting for the broadcast can read the catalog and still receive every frame.
A track that already has 2 s of media when the gateway subscribes is copied from its newest group.

On WebSocket the moq crates' client often reports a closed connection in place of the code. At most 20 refusals
are logged in 10 s; the metrics count all. A request for a track that is not listed within 2 s fails as not found.

Each announced broadcast costs about 7 KB: 30,000 tracks in 10,000 broadcasts take 71 MiB and 0.6 s of
CPU at start, and 300,000 tracks take 688 MiB and 4.4 s. Narrow a gateway on a large mesh with `--prefix`.

On IETF versions, `moq import` closes its session at the end of its input without sending what it has
queued, so its last frame may never reach the gateway. On moq-lite it sometimes cancels its last group.
The moq crates end a track when its last group arrives, so an earlier group that has not begun to arrive
by then is skipped. The gateway therefore sends viewers the end of a track 100 ms late, or up to 2 s late
while any viewer is still receiving a group.
An encoder that uses the crates over WebSocket can stall if it ends a track with many groups
still queued; use WebTransport for encoders.

Viewers are admitted at a rate that follows the spare CPU, and not at all while the gateway's threads are 80% busy.
One that has waited 3 s is refused as `overloaded`. If admitted viewers still keep the threads above 97% for 2 s, the
newest fifth is closed. The first 16 viewers are exempt. So is an encoder: a client that declares the publisher
role, or that declares none and has a token that allows publishing. Under a cgroup CPU quota, the gateway has one
thread for each core of it, rounded up, and those percentages are of the quota.

| Memory | Bound |
|---|---|
| Groups, shared by all viewers | `--cache-mib` |
| A QUIC viewer's unacknowledged data | An equal share of half of `--cache-mib`, from 256 KiB to 2 MiB |
| A WebSocket viewer's unsent data | Its flow control window |
| A client's unread data | 256 KiB on QUIC, or 16 MiB once it publishes; 1 MiB on WebSocket |
| One encoder's groups | 512 MiB |

## The demo

| Command | Ends | Kills a hub at |
|---|---|---|
| `trackmesh demo` on a terminal, or with `--repeat` | At Ctrl-C | 30 s at the latest |
| `trackmesh demo` with stdout redirected | After 20 s | 12 s |
| `trackmesh demo --duration 2m` | After that time | 60% of it |

Until Ctrl-C, a new match night starts on new relays every 30 minutes, or every `--duration`. One that violates
a promise is the last. Ctrl-C stops the viewers' edits, runs the final checks, and reports on the current match
night; its tracks are still live, so their ends are not checked.

The exit status is 1 if a promise is violated. It is also 1, with no report, after a second Ctrl-C, one while the
relays start, or one in a demo of fixed length.
