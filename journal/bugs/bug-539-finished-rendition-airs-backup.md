# 539: a finished rendition put the backup on air

- **Found by:** an independent model tester (fixes at the edge).
- **Symptom:** A main encoder finished and removed a rendition that had once skipped a group number. Viewers got two retractions and over 430 frames of the backup.
- **Cause:** A regression of the fix of 533, whose wait of 2 s wrote no keepalive.
- **Fix:** It writes them.
- **Cost:** None.
- **Test:** `gateway::catalogs::keeps_a_removed_rendition_live_while_it_awaits_a_missing_group`, and `e2e/cases/run.sh 539`.
