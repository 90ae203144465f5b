# 516: a viewer that moves to a cold track skips frames (open)

- **Found by:** this project's journal ([gateway restarts](gateway-restarts.md)).
- **Symptom:** The second viewer of a native track named group 8, and began at 9. The other two cases were not run.
- **Cause:** Only the first subscription's start is fetched, and a native track has no prefetch.
- **Tried:** On paper only. The MoQ library shows only the aggregate of the subscriptions, which has no start once one viewer names none, and it selects groups by age alone. Earlier native groups that the second viewer could get would therefore also reach the first, after its newest group and stamped as current. That would misorder each cold join to save a rare move. moq-relay has no native tracks, so there is no control.
- **Test:** `gateway::open_bugs::second_viewer_of_a_native_track_starts_at_the_group_that_it_names`, which is expected to fail, and did in 9 of 9 runs.
