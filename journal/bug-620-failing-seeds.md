# 620: failing seeds (partly open)

**Found by** a search of simulator seeds.

| Seed | Symptom | State |
|---|---|---|
| 903501 | An unselected backup is forwarded | Fixed. A subscriber returned with a resume cursor of an epoch that was by then held. A relay anticipated its fetch, and so fetched the backup. It now does not for a held route. |
| 727429 | A needless gap | It passes since other fixes, without a diagnosis. |
| 721851 | A needless gap | It has passed since the fixes of bugs 218 and 811, without a diagnosis, and is among the saved scenarios. A publisher with a cache of 256 KiB evicts unsent records of a new track 0.7 s after a throttle has ended, while it still sends the backlog of other tracks. |
| 722815 | A needless gap | Open. A publisher with a cache of 256 KiB has about 290 tracks during a partition, and a record of one expires. Probably each track's segments take more than the oracle assumes. |

No fix was tried for the last two.

**Test.** `saved_scenarios_pass` has the first three. `seeds.rs` has a test that is expected to fail for the last.
