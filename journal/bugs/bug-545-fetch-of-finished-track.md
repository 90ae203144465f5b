# 545: groups of a finished track could not be fetched

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** Fetches of groups under 30 s old got `NotFound` once the track had finished, although the mesh had them.
- **Cause:** The task that answers fetches ended with the track's writer, while the MoQ library kept answering from the finished track.
- **Fix:** It runs for as long as the gateway keeps that track.
- **Cost:** None.
- **Test:** `gateway::fetches::finds_the_groups_of_a_track_that_has_finished_under_a_viewer`, which fails with the old gateway, and `e2e/cases/run.sh 545`.
