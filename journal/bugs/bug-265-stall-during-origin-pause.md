# 265: a short stall during a pause of the origin is lost silently (fixed)

- **Found by:** the [independent check under load](../check-under-load.md), in 2 of 8 runs that paused and killed origins beside a stalling main source.
- **Symptom:** A main source stalls, and its origin is paused 0.1 s later, for 2.5 s. The backup has written every frame, and has a live path. The subscriber gets no frame of the stall, and no gap.
  With a stall of 0.7 s, 18 frames are lost. With one of 1.2 s, 25 are: the backup starts only at its group that is open at the end. a244c1b, 7183802b and 34372a4f lose the same frames.
  It does not depend on whether the backup shares that origin. Nothing is lost with a stall of 1.6, 2.2 or 3 s, with a kill instead of the pause, or if the pause precedes a stall of 1.2 s by 0.3 s.
- **Cause:** The edge keeps the paused origin's live route for its grace period, so that no route shows the stall. The first record after it moved `delivered_until` past the stall, and nothing asked for the publisher's `HISTORY`.
  That also omitted stalls under 1 s. Listing them from 450 ms fixed no case by itself.
- **Fix:** A subscriber applies the stall rule of S2 to the records of a path with several epochs, and lists the stalls after an overdue one. Three more steps were needed:
  1. The `SEEK` follows the stale route to the paused origin, and is answered only at its second retry. Pausing the delivery for it froze the picture for 1.6 s more, which would also follow a pause without any stall.
     The delivery now waits for two round trips and 20 ms, and a later answer inserts the backup late.
  2. A switch before the answer starts the successor before the silence.
  3. A backup that stays held is never announced again, so it seemed to have no records. It now counts for a listed stall, and the answer to its `SEEK` gives its extent.
     Counting it for a restart too put it on air for an idle track.
  4. With shorter stalls listed, seed 7005237 inserted an ended epoch after its successor, which had begun in the same millisecond. The order within a source now decides that; the saved scenario is `late-backup-after-restart-7005237`.
- **Test:** `short_stalls::backup_replaces_a_short_stall_around_a_pause_of_its_origin`, of which 47 cases in 160 failed before, seven of them for 264. The original script then passed on real processes.
