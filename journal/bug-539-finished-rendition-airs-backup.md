# 539: a finished rendition put the backup on air

- **Found by:** an independent model tester (fixes at the edge).
- **Symptom:** A main encoder finished and removed a rendition that had once skipped a group number. Viewers got two retractions and over 430 frames of the backup.
- **Cause:** A regression of the fix of 533, whose wait of 2 s wrote no keepalive.
- **Fix:** It writes them.
- **Cost:** None.
- **Test:** `e2e/cases/run.sh 539`. It is not in CI, because a pause of the host also airs the backup.
