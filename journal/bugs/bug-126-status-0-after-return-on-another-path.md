# 126: status 0 after a viewer had returned to a gap on another path (partly open)

- **Found by:** an independent model tester (core).
- **Symptom:** An edge was down for 18 s, and its viewer returned to a gap. `pub` exited with 0 if another edge had a viewer, and the first returned through another hub, through a restarted hub or after a second crash, or the viewer used its fallback.
- **Cause:** Only the relay that had lost that very link turned `DELIVERY(lost_at_join)` into `lost` ([124](bug-124-viewer-fails-flush.md)). A report on any other link was dropped.
- **Fix:** A relay whose neighbour has not returned after one retention sends `LONG_OUTAGE` to each origin that it requested. The report has the age of the subscriber's break, and the origin turns it into `lost` if both began within about 2 s.
- **Not built:** Matching by relay id. A subscriber knows only its edge, and the relay that is seen to fail may be that edge's hub.
- **Cost:** One optional message for each origin of a link that is lost for 10 s. A subscriber's own break of over 10 s fails a flush if it begins together with such a loss elsewhere.
- **Open:** The evidence is lost if the hub restarts in the first 10 s, or if the origin restarts or the publisher moves between then and the subscriber's return. The earlier rule then decides alone.
  Reporting each loss at once was rejected: in a large mesh, some link's short break would coincide with most breaks of a subscriber. `outage_of_an_edge_fails_the_flush_although_its_hub_restarts_early_in_it` is expected to fail.
- **Tests:** `flush_reports::subscriber_that_returns_to_a_loss_on_another_path_fails_the_flush` (16 of 32 cases failed before), and for the opposite error `break_of_a_subscriber_during_the_outage_of_another_edge_fails_no_flush`.
  `e2e/cases/run.sh 126` runs real processes.
