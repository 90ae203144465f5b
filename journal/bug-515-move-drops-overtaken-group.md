# 515: a viewer's move drops a group that a newer one has overtaken (open)

- **Found by:** this project's journal ([gateway restarts](gateway-restarts.md)).
- **Symptom:** A viewer with groups 0 and 2 moved and never got group 1. A viewer that did not move got it.
- **Cause:** The client resumes above its highest group. moq-relay was not run as a control.
- **Tried:** No fix yet.
- **Test:** `gateway::open_bugs::viewer_that_moves_gets_a_group_that_a_newer_one_has_overtaken`, which is expected to fail, and did in 9 of 9 runs.
