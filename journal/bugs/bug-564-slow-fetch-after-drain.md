# 564: fetches after a drain took a second each, and an HLS segment expired meanwhile

- **Found by:** a rerun of the case of bug 540, in which 1 of 11 listed segments returned 404, in 3 of 3 runs.
- **Cause:** The search of an earlier epoch bisected from group 2^31, because the subscriber refused probes beyond the end by itself. Since a held epoch's groups can be fetched, each of those probes asks the publisher, about 54 for one group.
- **Fix:** That search advances from the oldest group in steps that double.
- **Cost:** None known.
- **Test:** `egress::group_search::tests::finds_each_retained_group_and_no_other`, which now bounds those probes, and `e2e/cases/run.sh 540`.
