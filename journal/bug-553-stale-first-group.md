# 553: a late viewer of a quiet track started at its first group

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A state track had three groups in its first second. Ten seconds later `moq fetch`, which prints the newest group, printed the first, on a gateway without another viewer of the track.
- **Cause:** The groups of a track's first 2 s share mesh group 0, so that its first viewers miss none. A subscriber joins at the start of the open mesh group, and that stayed open until the track's next group.
- **Fix:** If no group has followed after those 2 s, the encoder's gateway repeats the last complete group in a new mesh group, as it does for datagrams. Viewers that have it skip it, on 0.4.0 too. Video and audio tracks need no repetition.
- **Cost:** One more group in the mesh for each such track.
- **Test:** `gateway::continuity::late_viewer_starts_at_the_newest_of_the_first_groups_of_a_track`, which fails without the fix, and `e2e/cases/run.sh 553`.
