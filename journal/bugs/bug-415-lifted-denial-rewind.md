# 415: A lifted denial's content in a rewind (partly open)

**Found by** an independent model tester (operator's tools). After a lift, clients got the denied period from a cache.

| Mode | Cause | Fix |
|---|---|---|
| A rewind into an origin's longer `cache_duration` | The edge forgot a lift after its own cache's duration. | It keeps the time of each lift, and limits a client's `SEEK` by age to it. |
| A fetch by group number from such a cache | A group number has no time. | The edge asks for the first allowed group of every track that is older than the lift. After 15 s it no longer withholds the track until the answer, which would make a failover lose frames hours later. |
| A gateway's fetch | It kept no record of a lift. | It fetches nothing before the group of its own lift (bug 556). |
| A relay restarts after a lift, or with a list that lifts the denial | A relay keeps nothing on disk. | Its neighbours keep its denied and lifted prefixes (`DENIALS`), and return them on each new link, ahead of any route. |
| An origin without a neighbour restarts | The publisher withheld only running tracks, and only after `DENY` had ended the denial. | It also withholds ended tracks, and the closed groups of a track that is still denied when another process takes it over. |

**Rejected.** Limiting rewinds to the list's modification time: a deployment that rewrites the file before each restart would lose the frames of that restart.

**Cost.** One entry for each prefix that has ever been lifted, and one `SEEK` for each older track below it that the relay starts to carry. A relay with a deny list of prefixes sends up to 32 KiB on each link
at each change, and a neighbour keeps two such copies for each of 1,024 relay ids. A relay without denied or lifted prefixes sends nothing.

**Tests.** In `denials::`: `rewind_into_a_longer_cache_of_the_origin_starts_after_a_lifted_denial`, `restarted_relay_serves_nothing_of_a_period_that_it_has_denied` and
`fetch_from_a_longer_cache_of_the_origin_gets_no_group_of_a_lifted_denial`, each of which failed without its fix. `restarts_long_after_a_lift_lose_nothing` checks the opposite error. `e2e/cases/run.sh 415` runs real processes.

**Open.** A relay can serve the period if its first link is with a relay that has no copy: one that has restarted too, is new, or is older than 0.5.0. If all its neighbours have restarted, no running process knows of the lift,
so only a file could help. A copy has 16 KiB of denied and 16 KiB of lifted prefixes, each about 500 of 20 bytes. `edge_that_restarts_with_its_only_neighbour_serves_nothing_of_the_denied_period` is expected to fail.
