# 515: a viewer's move drops a group that a newer one has overtaken (open)

- **Found by:** this project's journal ([gateway restarts](../gateway-restarts.md)).
- **Symptom:** A viewer with groups 0 and 2 moved and never got group 1. A viewer that did not move got it.
- **Cause:** The client's library resumes above its highest group, and filters whatever the new session sends below that. With the script's `stock`, moq-relay 0.17.10 also delivered 0, 2 and 3; without a drain both servers delivered all four.
- **Tried:** Ways to avoid it in the gateway, on paper. Nothing that the new gateway sends passes that filter. The old one would have to send no group before the previous is acknowledged, or none after `GOAWAY`. That delays or freezes every viewer until it moves, to save one audio frame in about 100 moves, and does not help if the encoder's group is late.
- **Also considered:** Now that the gateway reads moq-lite requests, it could lower the start that a moving viewer names. By reading, the filter is on the client's own cursor (`raise_start_to` in `resume.rs`), so it would discard those groups too.
- **Test:** `gateway::open_bugs::viewer_that_moves_gets_a_group_that_a_newer_one_has_overtaken` and `e2e/cases/run.sh 515`, which are expected to fail.
