# When relays and clients move, as of 38f7f8a

No peer depends on these thresholds, so `docs/routing.md` and `docs/protocol.md` state only the rules. `load-aware-routing.md`, `relay-moves.md`,
`client-moves.md` and `client-probes.md` have the reasons and any later change.

## After a change of next hop (R7)

| The current upstream | Interest moves to the next hop |
|---|---|
| does not exist, has closed or is unusable | at once |
| has retracted its path, or its `cost` is no longer below this relay's distance, as when it drains | after 40 ms |
| still works | once the next hop has been usable for 3 s |

The last row also applies to a much cheaper neighbour that has just become usable, so a hub in a crash loop takes no interest from
its backup. A neighbour that has stalled may have been overloaded, and must be usable for 60 to 120 s. An upstream of equal cost is kept
while it may be delivering a backlog (`routing/upstream.rs`).

A high `transit_cost` makes a relay a last resort; a draining relay raises its own. Set one on edge
relays: it also keeps their second hub feasible, so they fail over without a seqno request.

Messages are built from the current state when the socket has room, so changes coalesce. Only these may wait, for up to 20 ms:
a path that is no worse than the last, a retraction for the neighbour's lower cost, and frequent changes of claims.

## For lag (R9)

| Term | Meaning |
|---|---|
| lag | A chunk's `queue_delay` plus the delay of the link that it arrived on (L6), that delay alone, or the `delay` of a `LAG` message. It starts at 0 at the origin: no path avoids a wait at a publisher or on its link. |
| share | One of 15 parts of an origin's tracks: the 64-bit FNV-1a hash of the path, modulo 15. |
| demand | The sum of the rates of the requested tracks. An origin measures each rate, and `RATE` carries it downstream. |
| capacity | A session's recent throughput while it lags. |
| secondary upstream | A neighbour other than the upstream, which gets the interest in some shares or in all. |

The thresholds stand beside their code, in `relay/balancer` and `cpu_monitor.rs`.

**Detection.** A relay samples a session while it lags. After each sample it sends `LAG` to the relays that read a lagging origin's
silent or delayed tracks, because they may get no chunk. The session is *overloaded* if its demand has filled its capacity for about
a second, and it lags. Keyframes, joins and the backlog of a failover add lag but no demand. It is *late* if peaks of lag keep recurring.

**Moves.** An overloaded session keeps the demand that fits. The rest moves, whole origins first and then shares, each part to the
cheapest neighbour that has spare capacity, or else to one where it evens out the overload. A neighbour has spare capacity unless a
recent queue has shown otherwise. All the demand of a late session moves, but only to a neighbour without recent lag.

**Health.** A node is *short of CPU* if its thread is nearly always runnable, waits for a core for longer than it runs, or was paused.
It may cause its own lag, so it then makes no move, penalty or return. A relay sends `HEALTH` with its heartbeat when that changes.
A relay also reports a shortage if short pauses take over a quarter of its time, but those do not block its own moves.

| A neighbour reports | The relay |
|---|---|
| `is_short_of_cpu` | Moves nothing to it. If its session is overloaded, or lags after a second of that report, origins leave it [in steps](reaction-budget.md). |
| `has_full_uplink`: its output lags to most of its readers | Moves only its part of the excess, which all those readers see. Those with the lowest `rank` leave first. |

**Probes.** While a neighbour's measured capacity prevents a move, the relay sends bursts of `PROBE` through it. The origin answers
each with `PADDING`. If those arrive faster than that capacity, the measurement ends. A relay drops `PROBE` if it is short of CPU, has a full
uplink or has an upstream that lags.

**Loop freedom.** A secondary upstream's path must be feasible by one of R3's first two conditions. When it stops
being so, its shares return to the upstream at once, until it is feasible again. All relays compute the same shares, so interest forms one tree
for each share.

**More paths.** A relay that cannot move enough of an overload, or has no other path for a late origin, takes two further steps, for its 16 largest origins.
It takes neither if all its other neighbours are short of CPU.

1. It sends an optional `SEQNO_REQUEST` to each neighbour whose path is advertised but infeasible. The neighbour ignores it while it
   needs another path to that origin itself, or has the sender as a secondary upstream.
2. It adds a *penalty* of 65,536 to its `transit_cost` for the origin. Neighbours then advertise their costlier
   paths (R4), and relays that route through it select another path if they have one.

A relay with downstream relays delays the penalty, so that they may first move a part themselves.

**Return.** Between 120 and 150 s after its last overload, an origin returns to the upstream, one share at a time if it is split,
and only while the upstream neither lags nor is short of CPU. The penalty ends last. At steady load a track thus moves less than once a minute.

**Limits.**

- A share is indivisible, so a single track needs one path that can carry it.
- A client [moves to a fallback relay](../docs/clients.md#connections) whole, and does not divide its tracks between two.
- A path that lags only in bursts is left at the third burst, and kept if they are 2.5 s apart.
- A split multiplies the origin's prefixes by 15 on every link toward it.
- Tracks stay on a slow hub for as long as the relay, or each of its other neighbours, is short of CPU too.
- An unused path that answers no probe, as through a relay which does not know `PROBE`, is tried again after 4, 16, 64 and then every 120 s.

| Simulated overload | From its start until the lag stays below 0.5 s, at worst | Lost groups |
|---|---|--:|
| One track; its path falls to 10 to 80% of its rate, and another is idle | 3.4 s | 0 |
| 20 tracks; their path falls to 30 to 90%, and another is idle | 3.9 s | 0 |
| 20 tracks; two or three paths carry 120% together | 17.6 s | 0 |
| 400 edges; the links of one of their two hubs fall to a tenth during a surge | 2.8 s | 0 |
| One track on 32 edges; the uplinks of two hubs carry 55% each | 6.8 s | 0 |
| Match night on 30 relays; links of the preferred hubs fall to 30 to 80% | 6.4 s | 0 |

`cargo test --profile sim -p trackmesh-sim load_ -- --nocapture` prints the worst figures.

## Clients (L5, L8)

| When | The client |
|---|---|
| The active session closes or is silent for 750 ms, or its relay drains | Activates a standby at once |
| A standby's relay has been in another partition of the mesh for 750 ms | Uses both sessions |
| Lag through the active relay has grown for 2 to 3 s: the relay, the link to it, or its paths in the mesh are too slow | Moves to a standby, and returns to its first relay after 2 to 2.5 minutes without lag |
| The client is short of CPU or has just been paused | Makes no move for lag |
| A standby's relay is short of CPU | Does not move to it for lag. If only the relays behind it are, the client moves there to leave a slow link of its own, or to reach the relay of its counterpart. |
| Every relay lags | Uses the fastest alone, and tries the others again: up to four times at intervals of about 5 s, then every 150 s, or 500 s for a publisher. It uses two only while each serves tracks or viewers that lag through the other. |
| An active session has been redundant for 750 ms | Closes it and redials it as a standby. The older session stays, unless its relay drains. |
| The token is renewed | Redials its other sessions with the new token |

A move loses and repeats no frame, and has no event. An application that reads slowly causes none. The library measures
the runtime thread that runs the client, so an application that blocks that thread for 50 ms, or keeps it 80% busy, prevents moves for lag.
It does not prevent a failover.

The close of a standby or of a redundant session is not reported. A client redials each relay for as long as it runs, at most
1 s apart. Each attempt resolves the name again, tries every address, and times out after 5 s. `connect` tries the next relay
after 750 ms of silence. With TLS, a client may dial any host name or address, because it verifies [a fixed name](../docs/security.md#certificates).
