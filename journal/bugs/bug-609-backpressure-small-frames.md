# 609: `wait_for_capacity` did not bound small frames

- **Found by** an independent model tester (delivery).
- **Symptom.** 150,000 frames of 8 bytes behind 0.5 Mbit/s lost over 30% with no fault.
- **Cause.** The backlog was the written payload minus the sent wire bytes, so each frame's headers let the writer get further ahead.
- **Fix.** Both sides count a frame as its payload plus 8 bytes.
- **Test.** `publisher_backlog::writer_that_waits_for_capacity_loses_no_small_frame` (3 of 3 cases failed before).
