# 260: a live track is not started after short faults (open)

- **Found by:** seed 805287, which passed on a build from before the origin filters. It fails without edges too.
- **Cause:** Not diagnosed. Seed 3000527 has the same violation, at a244c1b too.
- **Test:** `seeds::scenario_late_start_805287_passes` is expected to fail.
