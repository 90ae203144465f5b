# 811: stalls of 3 to 6 s had no notice

**Found by** an independent model tester (admitted defects).

| Stall | Cause | Fix | Longest silence |
|---|---|---|---|
| A slow subscriber link | A `CLOCK` shows a queue only once it has passed through it. | The time for which the next `ACK` is overdue counts as delay, unless the subscriber itself did not run. | 3.3 s, now 2.3 s |
| A large frame | Each fragment counted as progress. | Only an event does. A frame that has been arriving for 500 ms is evidence of lag. | 5.7 s, now 2.4 s |
| Twelve links of 300 ms | No link reached the 500 ms that start an `OVERDUE`. | 100 ms suffice if the link's latest chunk had already waited for 500 ms. | |

**Tried.** A plain threshold of 150 ms made `OVERDUE` for 10,000 idle tracks compete with a listing on a full link, and failed `planned_move_keeps_a_running_track_until_the_new_path_has_listed_it`.

**Tests.** In `stall_notices::`: `keyframes_on_a_slow_subscriber_link_cause_timely_notices`, `frame_whose_fragments_arrive_slowly_gets_a_notice` and `short_delays_of_many_links_add_up`.
`lifecycle::gap_before_a_withdrawal_is_passed_on` had required no notice for a frame that takes 13 s, and now requires one.

**With each fix disabled,** 4 of 16 cases of the large frame failed, and so did the twelve links. The test of the slow subscriber link passed without the overdue `ACK`, because the engine also counts that at each input.
The subscriber's rule adds the time between two packets, which `overdue_ack_causes_a_notice_between_the_packets_of_a_slow_link` shows: without it, that notice takes 2.74 s.
