# 122: a confirmed clip's tail was given up in a break, once the next clip had arrived

- **Found by:** an independent model tester (core).
- **Symptom:** One `pub` writes a 1 MB clip and then a small one to the same path, and the small one arrives first. A break of 6 s, or of 1.6 s after 4.8 s of the transfer, turned the rest of the
  large one into an `expired` gap. `pub` exited with 0.
- **Cause:** An ended epoch without a route waited for the expiry of its tail only if the successor had another source. Otherwise it waited 5 s from the successor's arrival.
- **Fix:** Only a running successor of the same source shows that the publisher has released the tail.
- **Cost:** If the origin has died, the cached clip starts one retention after its predecessor's end, not 5 s after its own arrival.
- **Test:** `unreachable_epochs::clip_survives_a_break_after_the_next_clip_of_its_source_has_arrived`: 8 of 12 cases failed before. `e2e/cases/run.sh 122` runs real processes.
