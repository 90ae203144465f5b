# 263: a switch from a source behind a full uplink loses frames silently (partly fixed)

- **Found by:** a grid that was written to reproduce [258](bug-258-lost-epoch-resumed-without-a-frame.md). The main source writes 240 kbit/s or more to an uplink of 16 to 160 kbit/s, and then ends, freezes, crashes or continues.
- **Symptom:** The backup starts at the time at which the last frame arrived, although that was written up to 14 s earlier. The time between comes from neither source, and the main one ends as `superseded`.
- **Cause:** A subscriber dates a frame by its arrival, less `queue_delay`, which omits the wait at the publisher. [218](bug-218-switch-after-slow-uplink.md) corrects that only if the open group's first record was late too.
- **Fix:** A stalled epoch that was overdue within the last 5 s (D16) is probed before it yields, and ends as `lost` without an answer. An epoch's end limits the time up to which it has delivered its path.
  Before that, 26 of 108 cases with an end failed: 8 with a silent loss, and 18 in which the backup started up to 7 s after the main source's end.
- **Cost:** The switch from such an epoch waits up to 5 s for the probe, and then for the records that it shows.
- **What remains:** A track whose frames keep arriving less than 1.5 s apart is never overdue. Of 960 cases, 76 crashes and 2 ends still lose frames silently. In 2 further crashes, the epoch starts again and ends as `lost` a second time, with no interruption between; that was not examined.
- **Next step:** The origin knows the wait, as `publisher_delay`. It could send that in a chunk's header, apart from `queue_delay`, which steers load, and so replace `detect_backlog` and `discount_publisher_lag`.
  Estimating it from the track's mean rate was not built: a track that slows down would get false `lost` notices, and a slower failover.
- **Test:** `lagging_switches::switch_from_an_overdue_source_behind_a_full_uplink_loses_nothing_silently`. `switch_from_a_lagging_source_behind_a_full_uplink_loses_nothing_silently` is expected to fail.
