# 241: A backup did not cover the break in which its main source was denied

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** The main source was denied at its origin 1 s into a subscriber's 6 s break. The backup then started at its newest group, so 6.0 s came from neither source, with no `gap`.
- **Cause:** A denial removed the time up to which the path was delivered, which is also where another source continues.
- **Fix:** The path's other epochs that are known at the denial keep that time, until they are denied themselves. Later epochs do not get it, for the reason in bug 240.
- **Cost:** The `SEEK` of any switch. If the main source's last frames arrive as a backlog, the backup overlaps them: by 11 frames at 10 a second after a cut of 1.5 s in the simulator.
- **Test:** `denials_in_breaks::backup_covers_a_break_in_which_the_main_source_is_denied` (4 of 4 cases failed without the fix). The longest undelivered period of `main_denied_during_break.py prefix` is now 0.0 s.
