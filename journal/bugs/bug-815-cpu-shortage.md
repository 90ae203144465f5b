# 815: cpu shortage (open)

- **Found by:** the project's own checks and reading.
- **Symptom:** On hosts that are short of CPU, notices, markers and stops are late or missing, tracks end as `lost` falsely, and gaps are inexact. [promise-defects](../promise-defects.md) has the earlier traces and figures.
- **Cause of the late notices:** A temporary log of one late notice in 16 showed subscribers of all tracks whose timers were overdue for 70 to 98% of the silence, in the entries that were read.
  In one run, their next `ACK` was 2 s overdue, and they discounted all of that wait, because their own pauses could explain it.
- **Fix of that part:** After pauses, the wait counts up to the last input of the session. That input preceded the `ACK`, so it was late whatever the cause.
- **Tried:** A lagging source as evidence for a track with one record, whose interval is unknown. Its run is within the spread of the others, so it was dropped.
- **Figures:** The trace of `exclusive/cpu_shortage.py`, with every count and rate at 55%, on 4 cores of a machine with a load average of about 60. All builds had the log. The runs vary too much to show a gain.

  | Violations | Before | Before | After | After, with what was tried |
  |---|--:|--:|--:|--:|
  | `silent_stall` | 448 | 1,618 | 1,273 | 590 |
  | `unreported_track` | 1,421 | 3,561 | 6 | 3,170 |
  | `edit_not_applied` | 1,294 | 1,183 | 411 | 1,702 |
  | `late_stop` | 482 | 390 | 170 | 557 |
  | `needless_gap` | 16,232 | 10,570 | 21,608 | 14,936 |
  | `missing_track` | 1,926 | 4,116 | 756 | 3,694 |
  | `missing_tail` | 2,606 | 2,745 | 1,089 | 1,758 |
  | `false_end`, `inexact_gap` | 0 | 0 | 0 | 0 |

  At 40%, one run before the fix had no violation of P4, one late marker and one late stop.
- **What remains:** A subscriber that hardly runs gives no timely notice, and a starved relay no timely marker. The `unreported_track` that were read are tracks that had not started at a subscriber of all tracks when the replay ended.
  No false `lost` or inexact gap occurred in six runs, so nothing was tried for them.
- **Tests:** `stall_notices::subscriber_that_is_short_of_cpu_notices_the_lag_of_its_session`: the notice took up to 2.79 s before, and takes up to 2.09 s. `e2e/cases/run.sh 815` is expected to fail.
