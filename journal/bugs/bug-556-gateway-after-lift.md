# 556: After a lift, a gateway refused later groups

- **Found by:** an independent model tester (fixes of the gateway and of denials).
- **Symptom:** For 60 s after a lift, a gateway refused fetches of groups that were published after it. It was a regression from the first fix of bug 415's gateway part.
- **Cause:** The gateway took the first group that it had been delivered since for the group of the lift.
- **Fix:** Each fetch below a lifted prefix also asks the publisher for the group that was open at the lift. The 60 s limit is gone.
- **Cost:** One more `SEEK` for each such fetch.
- **Test:** `rewind::fetch_with_a_max_age_refuses_only_older_groups`, which fails if the age is ignored. `lift_blocks_later_groups.py fetch` failed before, and passes.
