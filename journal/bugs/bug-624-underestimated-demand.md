# 624: an edge stayed on a hub that was short of CPU, beside an idle one

**Found by** `cpu_failover::track_whose_end_record_expires_behind_a_lagging_hub_finishes`, after the fix of 622 had changed the order of
records. The edge lagged by 12 s and got `overload` gaps, while its other hub was idle for 7 s.

**Cause.** The demand on a session is the sum of the rates of its announced tracks. The hub delayed both announcements and rates, so the
edge computed 20 kB/s for a capacity of 50, and found no excess to move.

**Fix.** If a neighbour is short of CPU and lags by `max_lag`, its capacity counts as two thirds of the known demand, at most once
in 2.5 s. The excess moves only to a neighbour that is not short of CPU.

**Tried.** Starting at half of `max_lag` moved interest during a crash loop, and delayed a notice to 4.3 s. The rule therefore ends a loss, and
does not prevent its start.

**Test.** That test, which fails without this fix.
