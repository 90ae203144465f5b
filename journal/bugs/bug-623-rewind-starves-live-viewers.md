# 623: a rewind starved live viewers

**Found by** an independent model tester (core). One viewer's `--rewind 30s` made another viewer of that edge lose 14 s, on a link with
1.5 times the stream's rate.

**Cause.** Repairs took every other turn of a track, and all turns once its live stream lagged by 750 ms. That is right only if the live
readers wait for the repairs.

**Fix.** While the session's backlog shrinks (622), a live stream that has waited three quarters of `max_lag` precedes its repairs. One that has been
on time for 5 s always precedes a fetch of records that are over 15 s old, which no recovery needs. A transit relay does not have those records, so the age is
estimated from the record rate of the last 5 s. An overestimate needs a rate that has fallen, and the live stream then takes little. The stream of a reader that began with a rewind does not count,
or that reader's later fetches would wait behind records that it cannot use yet.

**Tried.** Giving every fetch beside such a stream only spare capacity caused 627. Without any such class, the live viewer lagged by up to 7 s.

**Cost.** A shorter rewind, or one within 5 s of the live stream's start, delays a live viewer of the same link by up to 7 s, without a loss. A relay cannot tell it from a
recovery, and its records are as near to their expiry.

**Test.** `spare_capacity::rewind_takes_nothing_from_a_live_viewer_of_the_same_link` failed 2 of 2 cases before. `lone_rewinder_keeps_the_precedence_of_its_later_fetches` covers the reader that began with a rewind, and fails without that rule.
