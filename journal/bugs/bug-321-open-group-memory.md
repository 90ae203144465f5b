# 321: A subscriber kept a group that never closes

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** `sub` grew by 75 MiB every 10 s on a track of 6 MB/s with one open group.
- **Cause:** Delivered records were dropped only at a group start.
- **Fix:** Above `max_group_bytes`, where no join can use the open group, they are dropped at once.
- **Test:** `rewind::subscriber_keeps_no_delivered_part_of_a_group_above_max_group_bytes`, which failed without the fix. `subscriber_retains_open_group.py` passes.
