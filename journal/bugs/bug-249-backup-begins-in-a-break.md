# 249: A backup that began within a viewer's break covered no stall of that break

- **Found by:** an independent model tester (fixes of the core).
- **Symptom:** Only the viewer's link is cut, for 5 s. In that time a backup starts at another origin, and the main source stalls for 2 s. The backup's 33 frames have no delivery and no notice.
- **Cause:** The backup's listing arrives a round trip after the main source's route, and no recovery started without a known backup.
- **Fix:** That of the rest of bug 222: a backup's first announcement makes the delivered epoch list its stalls.
- **Tests:** `hidden_stalls::backup_that_begins_while_it_is_cut_off_replaces_a_stall`, and `e2e/cases/run.sh 249`.
