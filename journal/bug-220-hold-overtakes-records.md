# 220: A switch dropped records that were queued on a slow link

- **Found by:** seed 310 of the `small-slices` build, once the oracle refused `superseded` as a notice. Not shown on real processes.
- **Symptom:** A sparse epoch that lagged by seconds ended as `superseded`. Its queued records were neither delivered nor named.
- **Cause:** The subscriber waited for the hold only within 500 ms of the last record, however long that had been queued. It also ignored the `end_seq` of a hold that had overtaken records.
- **Fix:** It waits for as long as the last record was delayed, and a change from live to held makes those records known.
- **Cost:** Any switch whose hold has overtaken records waits for their fetch, for up to one retention.
- **Test:** The saved scenario `hold-overtakes-records-310.ron` and seed 310 of `small-slices`; both failed without the fix. With `small-slices`, the saved scenario has a needless `overload` gap on another track, which is undiagnosed.
- **Leads** of an independent model reviewer, by reading: a track whose interval exceeds its lag, or whose first late record is still queued, waits only 500 ms for the hold. A reconnect between the hold and the fetch resets `known_end`. Either would be the same silent loss.
