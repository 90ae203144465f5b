# 635: a rewind started late just after the crash of a moved publisher (partly open)

- **Found by:** an independent model tester (last fixes), as a lead. It repeated in 3 of 4 runs on real processes.
- **Symptom:** A publisher moves to its fallback, and crashes 3 s later. A `--rewind 9s` that begins 300 ms after that started at the move, with 61 of 101 frames, although the first origin had the rest.
- **Cause:** The second origin announces the track as stalled for its grace period. The first does not offer its part beside a stalled route, which would send records twice, so the `SEEK` reached only the second ([225](bug-225-stale-origin-answers-seek.md)).
- **Fix:** In that period, an origin drops a `SEEK` for a target before the first record that it has ever had. The subscriber repeats it, and then either the publisher has returned or both origins are asked.
- **Cost:** Such a rewind or fetch starts up to 1.5 s later.
- **Test:** `previous_origins::rewind_starts_at_the_oldest_group_of_either_origin` failed 13 of its 21 cases before.
- **Open:** A first origin that has a viewer receives the track from the second, and stops being its origin. Its older groups are then in a cache that no `SEEK` reaches, like those of a hub. No fix was tried: offering them again
  needs a new claim after the crash. `rewind_finds_the_groups_of_a_previous_origin_that_has_a_viewer` is expected to fail.
