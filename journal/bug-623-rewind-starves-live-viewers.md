# 623: a rewind starved live viewers

**Found by** an independent model tester (core). One viewer's `--rewind 30s` made another viewer of that edge lose 14 s, on a link with
1.5 times the stream's rate.

**Cause.** Repairs took every other turn of a track, and all turns once its live stream lagged by 750 ms. That is right only if the live
readers wait for the repairs.

**Fix.** While the session's backlog shrinks (622), a live stream that has waited three quarters of `max_lag` precedes its repairs.

**Tried.** Giving a fetch beside a long-running live stream only spare capacity kept that viewer within 0.32 s, and caused 627.

**Cost.** A long rewind delays a live viewer of the same link by up to 7 s, without a loss.

**Test.** `spare_capacity::rewind_takes_nothing_from_a_live_viewer_of_the_same_link` failed 2 of 2 cases before.
