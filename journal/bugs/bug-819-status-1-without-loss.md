# 819: status 1 without a loss

- **Found by** an independent model tester (clients and gateway). It was a regression of [the longer flush](../flush-duration.md).
- **Symptom.** `pub` exited with 1 after complete delivery if one of only two relays crashed, its token expired during the final wait, or its only origin was down for 2 s in that wait.
- **Causes and fixes.**
  - A relay without a link could not tell an isolation from being the whole mesh. A relay with one link now says so (`LEAF`). If such a neighbour drains, or its connection closes, the survivor confirms.
  - The relay closed the session at the token's expiry. Ignoring that refusal would have been unsound, because the cache is then gone. A publisher whose tracks have all ended now keeps its session for 15 s, and can send no record, announcement or request ([416](bug-416-declared-end.md)).
  - Records expired during the outage, and a lagging subscriber may have lacked them. An outage of under one retention now extends their retention by its length, and the flush by at most 5 s.
- **Cost.** Up to twice the publisher's cache for 20 s after an outage, within `cache_bytes`. A reset link between only two relays counts as the other's crash, as it does for any edge.
- **Not decidable.** [826](bug-826-undecidable-status-1.md) has the case in which the other of two relays only becomes silent. The status stays 1 if that is a 0.4.0 relay, which sends no `LEAF`, or if the survivor has restarted since.
- **Wrong guess.** A draining hub closes its links one at a time, and declared itself a leaf on the last. A restarted one did so on its first. Neither does now (`hub_that_crashes_again_before_its_edge_returns_is_no_leaf`).
- **Tests,** each of which failed before: `flush_results::survivor_of_two_relays_confirms` (4 of 8 cases), `flush_results::restart_of_the_only_origin_during_a_flush_loses_nothing_and_succeeds` (30 of 120) and
  `token_renewals::expiry_lets_a_publisher_flush_its_ended_tracks_and_start_no_other`.
