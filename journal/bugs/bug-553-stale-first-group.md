# 553: a late viewer of a quiet track started at its first group (partly fixed)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A state track had three groups in its first second. Ten seconds later `moq fetch`, which prints the newest group, printed the first, on a gateway without another viewer of the track.
- **Cause:** The groups of a track's first 2 s share mesh group 0, so that its first viewers miss none. A subscriber joins at the start of the open mesh group, and that stayed open until the track's next group.
- **Fix:** If no group has followed after those 2 s, the encoder's gateway repeats the last complete group in a new mesh group, as it does for datagrams. Viewers that have it skip it, on 0.4.0 too. Video and audio tracks need no repetition.
- **Second fix:** An open group cannot be repeated, because viewers' gateways abort it at a new mesh group, and a finished track keeps mesh group 0. For a moq-lite subscription with no start and a max age of zero, the viewer's gateway now writes the groups that it has before the subscription begins, and the MoQ library picks the newest. Dropping the earlier ones instead would have made them unfetchable.
- **Third fix:** The last group of a finished track is repeated too, with its end.
- **Cost:** One more group in the mesh for each such track. A viewer whose max age is zero can miss a track's first groups, as on moq-relay.
- **What remains:** While that group is open, a moq-transport viewer still gets the earlier groups first. So does a moq-lite viewer if the newest is still on its way to the gateway.
  A moq-transport subscription has no max age, so it does not tell a viewer that needs a new track's first groups from one that wants the newest. The gateway would need the track's age, which the client library does not report.
- **Test:** `gateway::continuity::late_viewer_starts_at_the_newest_of_the_first_groups_of_a_track`, which fails without the fix, `viewer_without_a_max_age_starts_at_the_newest_of_the_first_groups_while_that_is_open`, and `gateway/fetch_latest_returns_first_group.py`, whose `finished` fails without the second fix.
  `late_viewer_starts_at_the_newest_of_the_first_groups_of_a_finished_track` fails without the third. `e2e/cases/run.sh 553` is expected to fail.
