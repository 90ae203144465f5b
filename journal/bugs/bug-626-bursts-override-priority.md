# 626: a bursty track suspended priorities

**Found by** an independent model tester, after the fix of 622. Beside a priority-10 track with a segment every 2 or 4 s, a priority-200
track on a full link lagged by 9 s and lost groups.

**Cause.** The backlog falls between two bursts although it grows overall, so the session shared its capacity by rate.

**Fix.** After 8.5 s of saturation, the backlog counts as shrinking only if its minimum of the last 4 s is below that of the 4 s before.
The first cursor by priority also goes first whenever it has had less than its rate.

**Cost.** In the simulator such a track still lags by up to 1.9 s.

**Test.** `spare_capacity::bursts_of_a_low_priority_track_do_not_suspend_priorities`, and `e2e/cases/run.sh 626`, which failed before.
