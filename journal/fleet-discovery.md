# Hubs by DNS name

## Problem

A name with two hubs gave an edge one link, and the edge reported ready. Adding a hub meant editing every edge. The options below were compared on paper.

## Which hubs

| Option | Objection |
|---|---|
| The first addresses of the answer | The resolver sorts them, so all edges take the same ones. |
| Random, and keep what works | A new or restarted hub never gets edges. |
| Ask the hubs for their load | It needs a message, and edges that start together all see the same load. |
| **Rendezvous hashing of the edge's id and the address** | Chosen. It needs no state, and an added hub takes only its own share. The spread is binomial: of the 4,000 links of 2,000 edges, each of 11 hubs gets within 16% of the mean. |

`PeerSelection` has the rules and no I/O, and its tests run in virtual time. The simulator's meshes have fixed links, so the moves themselves are tested on real relays.

- A better address that fails stays dialled, so that the spread returns with its hub.
- A replacement is dialled only after 2 s, unless no link is left. Otherwise a hub that stalls for 750 ms would send all of its edges to the other hubs, in the overload that caused the stall.
- A surplus link stays until its replacement is 3 s old. Its cost then rises, so that traffic has moved before it closes. A name that changes to dead addresses thus removes no link.
- Links are counted by relay id, and the preferred address family ranks first. A hub with an A and an AAAA record would otherwise count twice.

## The resolver

The system's resolver honours `/etc/hosts`, search domains and nsswitch, as for every other address. It reports no TTL, so the name is looked up every 4 to 5 s: 2.5% of a
core in dnsmasq for 2,000 relays. hickory-resolver would add TTLs and SRV records, and a second way to resolve names in each relay. Tests give each relay a private `/etc/hosts` in a mount namespace.

An answer with a changing subset of the hubs, as some DNS services give beyond 8 records, makes edges move at each lookup. Nothing damps that.
