# 216: a short clip of the greater source was skipped beside a running lesser one

- **Found by:** an independent model tester (core).
- **Symptom:** A clip of under 500 ms, or one that falls into a subscriber's break, got `track_skipped` although its source has the higher priority. `pub` exited with 0.
- **Cause:** Only a live epoch replaces a running one (`find_successor`), and an ended one was passed over whatever its rank.
- **Fix:** Where the subscriber finds the two concurrent, it now delivers a greater ended epoch whole, and continues the lesser one at its cursor (`late_epochs.rs`).
  It cannot do so earlier, because the lesser one's end may be in flight.
- **Cost:** The clip is about 0.6 s late, or 5 s beside an idle track, and follows frames of the lesser source that are newer.
- **Test:** `late_epochs::clips_of_the_greater_source_interrupt_a_lesser_one`: 32 of 36 cases failed before.
- **Checks:** `brief_greater_epoch_does_not_follow_the_one_that_outlasted_it` required the skip. It now requires both epochs whole, and the clip before the other's end.
  The oracle no longer excuses the skip of a finished greater epoch for its shortness. It lets a live epoch yield while such a clip, or a tail as in bug 221, is due.
  It first also required the clip at once, which failed about 2 seeds in 1,000, and now allows a finished clip of a greater source the 5 s above (`late-clip-2795.ron`, `late-clip-5417.ron`).
