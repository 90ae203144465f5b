# How many equal-cost hubs carry one origin

## Problem

Each relay broke ties by its own hash. With 20 equal hubs, all 20 pulled every origin: an origin wrote to 20
sessions, a hub read from 87, and up to 20 copies of a track crossed each ocean. The hubs' hosts were limited
by packets, not bytes.

## Options

A script routed the full match night's interest at 8.2 s over its mesh. These figures are modelled.

| Hubs for each origin | All links, MB/s | Between regions | Mean hub: thousand reads and writes a second | Busiest relay's output, MB/s |
|---|--:|--:|--:|--:|
| All | 6,841 | 1,259 | 39 | 45 |
| 4 | 6,148 | 1,060 | 28 | 59 |
| 3 | 5,966 | 1,013 | 26 | 67 |
| 2 | 5,708 | 952 | 24 | 79 |
| 1 | 5,314 | 886 | 22 | 131 |
| Shared hash plus half of the relay's own | 5,984 | 1,014 | 29 | 56 |

We had expected one hub for each origin to cut traffic severalfold. It saves 22%, because most watched tracks
have one viewer in a region, and it puts the most popular match on a single hub.

The sum of two hashes needs no state, and was the variant measured by itself in `flush-policy.md`. It was
rejected because with two hubs it often puts an origin on only one.

## Decision

Four. Meshes with up to four equal hubs behave as before. Control traffic at a cold start rises by 5 to 10%,
because the next hop changes more often while paths arrive.

The first version (`7341ba0`) scanned all neighbours at every new tie, which was 1.4% of a whole run's CPU
samples. Each origin now stores its four. A hub that fails leaves the list, and only the relays that
used it select again: refilling every list at once would move as much interest off working hubs as the
failure itself moves.
