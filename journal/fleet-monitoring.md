# Drift, targets and the crawl

## Drift

One digest of the configuration would say that a host differs, but not how. Each host reports the settings that are not defaults, so `verify` names the setting and both values,
and a new default causes no drift during an upgrade. Hubs, edges and regions differ on purpose, so settings are compared within a `group`. Without one, the role is the group, and `peers` are left out.

The first design failed `verify` for any difference. The rolling-upgrade case expects it to succeed in a mixed mesh, as an operator's script would, so a version is only named.

A relay learns a gateway's admin address from its `HELLO`. Operators send their admin token there, so only a token with the `gateway` claim may name one.
A gateway used to exit without `CLOSE`, which made each drain look like a crash.

## Targets

A list of the live mesh would drop a crashed relay, and with it the alert. So neighbours keep a lost relay's address for an hour, unless it closed with `draining`.
A lost target keeps its last labels, because other labels are another series. A relay that is not ready answers 503, on which Prometheus keeps its list.

The service discovery of Prometheus 2.42 got 401 with the same `authorization` that its scrapes use: without a `type`, it sends the token with no scheme. The admin API now accepts that.
Only a run with a real Prometheus showed it. Scraping 2,000 relays on their own 4 cores showed two more faults:

- It had 2,221 series of `up`. A relay that one hub's crawl had missed lacked the `group` label there, and was a second target. The example configuration now makes no label from the group.
- After a drain of 1,979 edges, `top` listed a few as down. A dial that was in progress had opened its session just after the edge had closed all others. A stopping relay now repeats that close, and the next run listed only the killed edge. No test forces this race.

## The crawl

It read each level of the mesh in turn, with two connections for each relay and 64 at once, and `verify` also read every client's session. 407 relays across regions took 4.2 s.
It now asks each relay once, as soon as a neighbour names it, with up to 1,024 at once.

`e2e/measure_fleet.py`, three runs each and nine for 2,000 on 4 cores, with HTTPS and tokens. The relays share the command's cores, and at 2,000 use 2.4 of them while idle.

| Relays | `top` | `verify` | `/v1/targets` |
|---|---|---|---|
| 200 on 4 cores | 0.11 to 0.14 s | 0.12 to 0.15 s | 0.15 to 0.20 s |
| 2,000 on 4 cores | 2.59 to 3.74 s | 1.86 to 3.94 s | 2.09 to 4.00 s |
| 2,000 on 8 cores, each behind a 250 ms round trip | 3.67 to 3.97 s | 3.84 to 4.14 s | |

One relay whose admin API accepts and never answers still costs either command its 10 s timeout.
