# 608: A publisher's failover resent the whole open group

- **Found by** an independent model tester (delivery).
- **Symptom.** With 40 s groups at half the uplink's capacity, an origin's crash gave 13 s without a frame or a notice, and then lost 301 frames.
- **Cause.** A new session started at the join point at the latest, and not at the first unacknowledged record.
- **Fix.** It starts at that record, unless the join point is at most 2 s older.
- **Tried.** Without that exception, one of 16 cases of `two_clients_find_the_one_pair_of_relays_that_has_room` had a stall of 7 s with no notice. Its subscriber had moved to an edge that slowly sent records which it already had.
  Short groups now behave as before, which avoids that sequence and does not fix the notice ([811](bug-811-stall-notices.md)).
- **Cost.** A viewer who joins that group through the new origin waits for a fetch from the publisher.
- **Test.** `publisher_backlog::failover_does_not_resend_the_acknowledged_part_of_an_open_group`, in which the new origin read 437 frames in 8 s before, against a bound of 250.
