# 831: a drain during a short break causes a prefix gap

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** An origin got SIGTERM 0.5 s into a 3 s cut of its only link, exited after 2 s of its 10 s, and restarted. Subscribers got `prefix_gap origin_lost`, although nothing was lost.
- **Cause:** A drain counted a silent or closed link as served. No neighbour received `GOAWAY`, so for the mesh the origin had crashed.
- **Fix:** A draining relay without a usable link waits for a neighbour that fell silent or was reset, for up to one retention from the loss. It then serves it for the grace period.
  The subscribers' rule for a gap is unchanged. A longer life must not turn a gap into a silent loss, so the wait ends `close_timeout` before the drain's timeout, and a new link gets `GOAWAY` only after the grace period ([247](bug-247-clip-lost-at-drain-timeout.md)).
- **Cost:** The drain of a relay whose last neighbour has just crashed takes up to 8 s. In the finder's script it takes 10 s, not 2 s.
- **What remains:** If the break outlasts the wait, no neighbour can tell the stop from a crash, which is [816](bug-816-crash-behind-shared-address.md).
- **Tests:** `drains_during_breaks::drain_during_a_short_break_causes_no_gap`. Without the fix, its first version had a gap in 53 of 54 cases. `e2e/cases/run.py 831` has the finder's script, which passes.
