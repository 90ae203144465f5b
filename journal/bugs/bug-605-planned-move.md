# Bug 605: a planned move stopped the working path first

Found by an independent model tester (storms).

**Symptom.** A cost change blacked out a camera for 12.5 s, behind the listing of 120,000 idle tracks.

**Cause.** A handover stops the old upstream before it asks the new one, which assumes a short listing.

**Fix.** A session with at least 1,024 routes, whose listing is larger than one second of their records, stays as a previous upstream while the new listing advances. In such a move, a running track arrives twice from its announcement until its pause or the end of the listing. After a crash, running tracks still wait for their turn in the listing.

**Test.** `planned_move_keeps_a_running_track_until_the_new_path_has_listed_it` had 9 s without a frame before the fix.
