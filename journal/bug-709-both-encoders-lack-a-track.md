# 709: a main encoder yields to a young backup that lacks the same track (open)

- **Found by:** an independent model tester, as a lead. The model that tried it reproduced it.
- **Symptom:** Both catalogs named audio that neither encoder created. 3 s after its start the main encoder yielded to the backup, which had begun 1 s later, and that stayed on air. In the other order the main encoder stayed.
- **Cause:** A continuous track has 3 s for its first frame. Until then the backup counts as healthy ([bug 701](bug-701-broken-backup.md)), and a stalled source does not return.
- **Not tried:** Announcing a held track as stalled until its first frame, which changes how every young backup is selected.
- **Test:** `e2e/cases/run.sh 709`, which is expected to fail.
