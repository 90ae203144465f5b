# 250: A late backup left a sparse track at an old state

- **Found by:** an independent model tester (fixes of the core). It was a regression from the fix of bug 238.
- **Symptom:** The main source stalls while the backup is cut off, resumes, and writes the final score. When the backup returns, the viewer gets three older scores, and none after them.
- **Cause:** The late backup was delivered as soon as its records were cached.
- **Fix:** Its steps advance only when a new record of the delivered epoch has arrived, which then follows it. A backup that is about to succeed that epoch does not wait.
- **Cost:** The insertion takes three records of the delivered epoch. A track that has no more of them does not get the backup's older ones.
- **Rejected:** No late backup below some frame rate. A score can come in bursts, and a slow track would lose its frames although it continues.
- **Tests:** `hidden_stalls::late_backup_is_not_the_last_frame_of_an_idle_track`, and `e2e/cases/run.sh 250`.
