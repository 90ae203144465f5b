# 258: an epoch that resumes after `lost` without a frame loses the rest of its group (open)

- **Found by:** seed 910907, which passes at a244c1b, where it has other traffic and another schedule.
- **Symptom:** A source behind a relay that sends 3 kB/s ends as `lost`, starts again, delivers nothing for 5 s and is superseded. Its later gap begins with the next group, so the last 5 frames of the open one are in no gap.
- **Cause:** From the scenario's events, not confirmed by a fix: `Delivery::resume` clears `loss`, although no record has passed the cursor. The second switch then counts as an ordinary one, and the late backup starts at the next group.
- **Test:** `seeds::scenario_silent_switch_910907_passes` is expected to fail. Seed 921658 had the same violation with `small-slices` on an earlier commit, and was not examined.
