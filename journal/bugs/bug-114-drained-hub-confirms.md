# 114: An origin whose only hub had drained kept confirming

- **Found by** an independent model tester (core), and suspected in the entry of 110.
- **Symptom.** In a line a-b-c, b got SIGTERM. A clip at a then lost all 61 frames, and `pub` exited with 0.
- **Cause.** Any neighbour's drain made a relay without links count as standalone.
- **Fix.** Only the stop of a neighbour that had no other link does ([819](bug-819-status-1-without-loss.md)).
- **Test.** `flush_results::relay_whose_only_hub_has_stopped_confirms_nothing`, whose drain case failed before.
