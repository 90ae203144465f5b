# 116: A renewal for the next match dropped the last match's tail

- **Found by** an independent model tester (operator's tools). The first form came with the fix of [308](bug-308-renewal-and-failover.md).
- **Symptom.** `pub` ended a track and got a token for another prefix. A subscriber in a 4 s break lost 90 of 181 frames, with status 0. With a queue on the uplink and no fault, the relay closed the session as `unauthorized`.
- **Causes.** `PUBLISH_GRANT` made the publisher withdraw the track at once. `TOKEN` overtook the announcement of the end. The relay refused every record outside the new grant, even of that tail.
- **Fix.** The track stays on the sessions that have announced it, and only others omit it. If none is left, the flush fails. `TOKEN` is written between the announcements of earlier and later tracks.
  For 20 s the relay accepts the announced records of an ended track under the token that the renewal replaced, while that is valid ([416](bug-416-declared-end.md)).
- **Cost.** A failover within one retention of such a renewal gives status 1.
- **Wrong guess.** Ordering `TOKEN` alone still lost 22 of 51 frames, because the announcement of an end overtakes the records.
- **Tests.** In `token_renewals::`: `renewal_for_another_prefix_keeps_the_tail_of_an_ended_track` (1 of 51 frames before) and `failover_that_cannot_announce_an_ended_track_is_a_loss`.
