# 246: A main source that was cut off beside a frozen backup lost 2 s as superseded

- **Found by:** an independent model tester (the last fixes of the core), as a lead.
- **Symptom:** The main source's link is cut for 3.7 s, and the backup on air freezes for the last 2 s of that. The main source returns with those frames, which have no delivery and no notice.
- **Cause:** That of bug 238, with the roles exchanged. In addition, a greater source was never a backup.
- **Fix:** See bugs 238 and 245. The main source delivers those frames before the switch back to it.
- **Tests:** `hidden_stalls::source_that_was_cut_off_from_its_origin_replaces_a_stall_of_the_other`, and `e2e/cases/run.sh 246`.
