# 623: a rewind starved live viewers

**Found by** an independent model tester (core). One viewer's `--rewind 30s` made another viewer of that edge lose 14 s, on a link with
1.5 times the stream's rate.

**Cause.** Repairs took every other turn of a track, and all turns once its live stream lagged by 750 ms. That is right only if the live
readers wait for the repairs.

**Fix.** A fetch that begins beside a live stream that has run for 5 s and is on time never takes all turns, and gets only spare capacity
while the backlog shrinks (622). Any other fetch then yields once the live stream has waited three quarters of `max_lag`.

**Cost.** Such a rewind catches up more slowly. A live viewer that joined less than 5 s before the rewind can lag by 7 s, without a loss.

**Test.** `spare_capacity::rewind_takes_nothing_from_a_live_viewer_of_the_same_link` failed 2 of 2 cases before. In the tester's script the
steady viewer lags by at most 0.32 s, and neither viewer has a gap.
