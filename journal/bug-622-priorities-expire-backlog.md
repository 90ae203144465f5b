# 622: priorities expire backlog (open)

- **Found by:** an independent model tester (core).
- **Symptom:** A link with 15 to 25% of spare capacity loses low-priority or large tracks after a widen or a short break.
- **Cause:** By reading, after 50 ms of backlog `rank_cursors` merges the live and backlog classes, so a preferred track's backlog displaces the live rate of the others.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 622`, which is expected to fail.
