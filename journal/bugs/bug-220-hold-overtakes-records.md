# 220: A switch dropped records that were queued on a slow link

- **Found by:** seed 310 of the `small-slices` build, once the oracle refused `superseded` as a notice. Not shown on real processes.
- **Symptom:** A sparse epoch that lagged by seconds ended as `superseded`. Its queued records were neither delivered nor named.
- **Cause:** The subscriber waited for the hold only within 500 ms of the last record, however long that had been queued. It also ignored the `end_seq` of a hold that had overtaken records.
- **Fix:** It waits for as long as the last record was delayed, and a change from live to held makes those records known.
- **Cost:** Any switch whose hold has overtaken records waits for their fetch, for up to one retention.
- **Test:** The saved scenario `hold-overtakes-records-310.ron` and seed 310 of `small-slices`; both failed without the fix. With `small-slices`, the saved scenario has a needless `overload` gap on another track, which is undiagnosed.

## A sparse track whose late record is still queued

- **Found by:** an independent model reviewer, by reading. The simulator confirmed it: a frame that had been queued for up to 2.5 s was dropped as `superseded`.
- **Cause:** Only a delivered record showed the lag, so a track without a recent one waited 500 ms, and its hold comes after 1 s. A reconnect also forgot the records that the hold had shown.
- **Fix:** A live epoch that has been silent for 250 ms is probed before it yields. It waits for an answer that shows no further record, or for its hold. Every held announcement now makes its records known.
- **Cost:** One `SEEK` for each idle track at a takeover, and one round trip before it switches back to a returning source.
- **Test:** `late_epochs::switch_waits_for_the_queued_frames_of_a_sparse_track`: 14 of 24 cases failed before.

Before a new epoch, the probe of bug 228 has replaced this one, which remains for a source that returns: 16 of the test's 48 cases fail without it.
