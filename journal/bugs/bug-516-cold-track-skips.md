# 516: a viewer that moves to a cold track skips frames (fixed for moq-lite)

- **Found by:** this project's journal ([gateway restarts](../gateway-restarts.md)).
- **Symptom:** The second viewer of a native track named group 6, and got only 9. After a first viewer on moq-transport 14, one that named 10 got only 19.
- **Cause:** The MoQ library shows only the aggregate of a track's subscriptions, which has no start once one viewer names none. The prefetch that stood in for it was off in both cases. While it was pending, a viewer gave up an open group that was over 5 groups old (by reading).
- **Fix:** The gateway reads each moq-lite `SUBSCRIBE` before the library does. One that names an earlier group waits until that has been fetched and written. Earlier native frames get the first live frame's timestamp, so a viewer with no max age does not get them.
- **Not built:** A prefetch at every cold join of a native track, whose frames have no timestamps, so that each first viewer would get old groups as current. A backfill at every cold join, which delays all of them.
- **What remains:** A viewer that moves on moq-transport, whose requests the gateway does not decode, still depends on the prefetch in advance.
- **Tried, and removed:** A decoder for the `SUBSCRIBE` of moq-transport 20 to 22, the only drafts on which the MoQ library serves a named start. It changed nothing, because the stock client names none: it sent the filter "next object" for a subscription from group 6.
  By reading, its library asks for a track's properties first, which on moq-transport is the subscription itself, and sends no update. No gateway can then know where that viewer has stopped, so the rest of the cause is in the moq client crates.
- **Cost:** That subscription begins at least 100 ms after the track's first group, and at most 5 s. A first viewer with a max age gets the fetched groups too, after its first.
- **Test:** `gateway::cold_tracks`, whose two moq-lite tests fail with the old gateway. The third, `moq_transport_viewer_of_a_native_track_starts_at_the_group_that_it_names`, is expected to fail.
