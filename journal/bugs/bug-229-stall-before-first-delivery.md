# 229: A stall before a path's first delivery was not covered

- **Found by:** an independent model tester (core).
- **Symptom:** The main source stalls for 3 s within a break in which the path was requested, or in which both sources began. That time had no frame and no notice.
- **Cause:** A recovery needed an earlier delivery of the path, and did not follow a `SEEK`.
- **Fix:** That of [222](bug-222-backup-returns-late.md): every start behind the newest record asks for the stalls, from the request if the path is new.
- **Test:** `hidden_stalls::backup_replaces_a_stall_before_the_first_delivery_of_a_path`: 6 of 6 cases failed without the fix.
