# 258: an overdue track counted as idle, and lost the rest of its group

- **Found by:** seed 910907, which passes at a244c1b, where it has other traffic and another schedule.
- **Symptom:** A source behind a link of 3 kB/s ends as `lost`, starts again, delivers nothing for 5 s and is superseded. Its later gap begins with the next group, so the last 5 frames of the open one are in no gap.
- **Cause:** A track with a route and no known record counts as idle, and thus as complete, up to 5 s ago, or up to a stall of its route. Only a current interruption prevented that, and each frame and each restart clears one.
  This track was 15 s behind, and counted as complete until after its backup's start. The switch therefore needed neither a probe nor `lost`.
- **Wrong guesses:** That `Delivery::resume` must keep `loss`: a track that had delivered one more frame would have had the same loss. That the stall of an interrupted track must not count: the sweep had already advanced `idle_until`, and the seed failed as before.
- **Fix:** A track is not idle for 5 s after it was last reported overdue (D16). That is the period which the rule looks back.
- **Test:** The saved scenario `silent-switch-910907`, which failed before. No scripted case needed this fix, but the search for one found [263](bug-263-switch-behind-full-uplink.md). Seed 921658 had the same violation with `small-slices` on an earlier commit, and was not examined.
