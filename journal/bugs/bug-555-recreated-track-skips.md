# 555: a track that was aborted and created again skipped its first groups (partly fixed)

- **Found by:** an independent model tester, as a lead. The model that tried it reproduced it.
- **Symptom:** Audio that restarted at group 0 reached a viewer from group 4 to 44, in 6 of 6 runs.
- **Cause:** A restarted track's first 2 s did not share mesh group 0, as a new track's do, so the viewer's gateway joined at the newest group. The request follows the creation by up to 2 s, which also exceeded the backlog of a new track. moq-lite 03 to 05 begin at the newest group unless a start is named.
- **Fix:** A restarted track starts like a new one. After a refused or aborted request, the backlog may be four times as long, and a moq-lite subscription names group 0.
- **Second fix:** A moq-transport track that continued its numbers lost 37 groups, which preceded the new subscription. They are now fetched. `copies_the_first_groups_of_a_moq_transport_track_that_continues_after_an_abort` fails without that.
- **What remains:** With no pause between abort and creation, 2 of 3 runs continued the old subscription at group 121, its old length. By reading, a MoQ library has resumed the track, and hides the abort. moq-lite 01 and 02 can neither name a start nor fetch (70 groups lost). A subscription just after the abort can be confirmed and then end without a group, in 1 of 6 runs of `copies_a_track_that_is_aborted_and_created_again` before these changes. That test accepts one such end.
  The gateway has no part in the first. In the second, its retries are up to 2 s apart, and faster ones would only shorten the loss, because MoQ has no message for a new track.
- **Cost:** None known.
- **Test:** `gateway::catalogs::serves_the_first_groups_of_a_track_that_is_aborted_and_created_again`, which fails with the old gateway, and `e2e/cases/run.sh 509`. `e2e/cases/run.sh 555` is expected to fail.
