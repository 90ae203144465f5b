# 205: recall during edits

- **Found by:** independent model testers (routing, history).
- **Symptom:** A missed clip was not reported while any subscriber of the relay kept editing, and never if its origin restarted meanwhile.
- **Cause:** A recall must follow the listing, so that a track which expires before that has its tombstone. Relays and subscribers both waited for an
  instant at which all their interest was listed, and a link whose edits come faster than its round trip has none. A relay also dropped an unanswered
  recall silently when it forgot the origin.
- **Fix:** Each waits only for the paths that have stayed covered since the wait began (`relay/awaited_demand.rs`, `subscriber/recalls.rs`). A relay now
  waits for all its demand, not the first 256 prefixes. An unanswered recall after a break of 5 s or more causes a `prefix_gap` when its origin is forgotten.
- **Rejected on paper:** Comparing the demand at each 100 ms check. A viewer that alternates between two cameras every 50 ms is in phase with that,
  so each removal updates the wait instead.
- **Cost:** A copy of the interest set while a subscriber's session waits, and of up to 256 prefixes for each waiting recall.
- **Tests:** In `recalls_during_edits.rs`, `clip_is_named_while_edits_continue` failed in 19 of 36 cases before the fix, and
  `clip_has_a_notice_if_its_origin_drains_as_the_break_ends` in 15 of 80. `e2e/cases/run.sh 205` runs real processes.
