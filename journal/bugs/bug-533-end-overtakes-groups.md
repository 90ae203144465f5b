# 533: a track's end overtook its last groups on the way from the encoder

- **Found by:** an independent model tester (clients).
- **Symptom:** An encoder finished its audio during a 0.5 s break. 9 to 12 groups never entered the mesh, and viewers got a clean end.
- **Cause:** The encoder sends its newest group first, and a subscription of the moq crates ends with that group.
- **Fix:** While a group is missing, the gateway reads the finished track again, until none has arrived for 2 s. A removed rendition has its keepalive meanwhile (bug 539).
- **Cost:** A track whose encoder has skipped a group number ends 2 s later. A second break of over 2 s in that time still leaves skipped numbers.
- **Test:** `ingest::track::tests::receives_a_group_that_the_end_of_its_track_has_overtaken`, and `e2e/cases/run.sh 533`, which holds in three variants. The Rust test fails in a build that has the fix disabled.
