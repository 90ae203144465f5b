# 417: A lift behind a backlog delivered the denied period

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A subscriber got 29 to 130 frames of the denied period, if the upstream link of the denying relay was slow or silent at the lift.
- **Cause:** The relay took the newest group that had arrived for the newest that was published.
- **Fix:** A running track stays withheld until its publisher has answered the `SEEK` of bug 121, and for at most 15 s.
- **Cost:** Tracks start again one round trip to their publisher later.
- **Test:** `denials::lift_behind_a_backlog_delivers_nothing_of_the_denied_period`, which failed without the fix. `lifted_denial_behind_backlog.py` passes in its four modes.
