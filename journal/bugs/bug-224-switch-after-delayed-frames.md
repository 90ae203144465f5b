# 224: A backup started late after the main source's own failover

- **Found by:** an independent model tester (core).
- **Symptom:** The main source's origin freezes, and the source ends or stalls before its failover completes. 7 to 22 frames came from neither source, with no notice.
- **Cause:** The subscriber dated the last frames by their arrival. They had waited at the publisher, which `queue_delay` does not include.
- **Fix:** If a frequent track has been silent for 300 ms, the records of the next 300 ms are dated at the start of that silence, and at most 1.5 s back.
- **Rejected:** Passing the publisher's delay on in `queue_delay`, on which relays base their moves and skips.
- **Cost:** A switch just after such a silence starts up to 1.5 s earlier than necessary.
- **Test:** `late_epochs::backup_continues_from_the_last_frame_that_a_failover_has_delayed`: 2 of 12 cases failed before. The script is `chaos/main_ends_in_break.py`.
