# 240: A lift within a break lost the rest of that break

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A track had ended as `denied`, and the denial was lifted 0.3 s into a 6 s cut. The track started again at the group that was open after the cut, so 161 allowed frames were missing with no `gap`. If it ended within the cut, the subscriber got no event for 132 frames.
- **Cause:** A denial removed the time up to which the path was delivered, so the return was a plain join. `first_allowed` was only a lower bound.
- **Fix:** The subscriber remembers each denied epoch. If its `first_allowed` has risen since, to the newest group at the denial or beyond, it continues the path as in a switch, from no earlier than that group. Otherwise it joins as before, and a `gap` names the groups in between: the relay has forgotten the lift, is another one, or lifted in the group of its previous lift or in group 0.
- **A second cause:** A random schedule of denials and cuts then still lost 5 frames after a lift within a cut of 0.5 s. The session survived, so the relay's `SEEK` for the group of the lift waited in it, and its age named a later group. A relay now asks once more if the answer takes 100 ms more than the round trip, and takes the earlier group. Neither answer can precede the lift. The track still starts later than the lift by the transit time of the faster `SEEK`, which is long if both wait.
- **Rejected without building it:** Keeping the path's time through every denial. A relay that restarts without a neighbour's copy of its list has no `first_allowed`, so every viewer would have fetched the end of the denied period.
- **Cost:** One `SEEK` and its round trip, if a group has begun since the lift, and one more after a late answer. One entry for each denied epoch.
- **Tests:** `denials_in_breaks::track_continues_from_a_lift_within_a_break` (24 of 24 cases failed without the fix), `track_continues_from_a_lift_within_a_cut_that_its_sessions_survive` (6 of 6), `backup_continues_from_its_lift_within_a_break` and `track_that_returns_without_the_group_of_its_lift_has_a_gap_and_no_denied_frame`. `lift_during_break.py` loses no frame in its three modes.
