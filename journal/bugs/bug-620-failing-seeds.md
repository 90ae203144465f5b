# 620: failing seeds

**Found by** a search of simulator seeds.

| Seed | Symptom | State |
|---|---|---|
| 903501 | An unselected backup is forwarded | Fixed. A subscriber returned with a resume cursor of an epoch that was by then held. A relay anticipated its fetch, and so fetched the backup. It now does not for a held route. |
| 727429 | A needless gap | It passes since other fixes, without a diagnosis. |
| 721851 | A needless gap | Fixed. The open and current groups of other tracks filled a publisher's cache of 256 KiB, so it evicted unsent frames that were 200 ms old. It passed and failed with unrelated changes. A publisher now spares the unsent records of the last 750 ms as long as it spares those groups, and then evicts the oldest. |
| 722815 | A needless gap | Fixed. A track's first segment is allocated for four records, so 300 tracks with one record each filled a cache of 256 KiB. The first step of eviction dropped the ended tracks, which were in flight on a cut link, and only the second freed unused capacity. A publisher now frees that first. |

**Cost.** Each eviction at a publisher also visits up to 64 tracks that have only an open group. A cache that the open groups nearly fill cuts a group in progress sooner.

**Test.** `saved_scenarios_pass` has all four. It failed for each of the last two without its fix.
