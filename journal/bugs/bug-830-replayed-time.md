# 830: a backup that replaces a restart repeats up to 2 s (open)

- **Found by:** an independent model tester (fixes of the core), as a lead.
- **Symptom:** A main source ends and restarts within a subscriber's break. The backup that covers the restart began 0.2, 1.0 and 2.0 s before the main source's last frame, in three runs. No frame is lost or delivered twice.
- **Cause:** By reading: `start_restart_recovery` seeks earlier by the error of the new epoch's start, which is the sum of the round trips on its path. A session measures its round trip at the handshake,
  and one whose `HELLO` has waited for the end of the break includes that wait.
- **Fix:** None tried. A bound on that margin would start the backup too late behind long round trips, so the session needs a second measurement.
  By reading, a later `SEEK`'s round trip is no safe bound either: if the break held the answer to `HELLO` and its announcements, their ages are wrong by that wait, and a smaller margin would lose frames silently.
- **Test:** `e2e/cases/run.sh 830`, which is expected to fail in some runs.
