# 222: A backup whose route returned late covered no stall

- **Found by:** an independent model tester (fixes of the core).
- **Symptom:** Both origins are cut off for 6 s, and the main source stalls for 3 s of that. If its link healed 300 ms before the backup's, 3.0 s had no frame and no notice. A hub's restart had the same race.
- **Cause:** The recovery of bugs 204 and 214 gave a stall up whenever it could not use a backup at once.
- **Fix:** Delivery passes a listed stall only if no known backup can have records from it, or after delivering or reporting one. A backup without a route is awaited until it has had none for one retention.
  It is then reported as skipped, or as `lost` if it had been on air. So is one that answers no `SEEK` for 5 s.
- **The same mistake elsewhere:**
  - If the backup's route returned first, by 20 ms, the main source was superseded, resumed at its cursor, and asked for no stalls. Every start behind the newest record now asks, also that of a path's first epoch.
  - A backup was used only if it had begun a group since the start of the stall, and a held one only up to its open group. A held route's announcement now shows the rest.
- **Tried:** Taking a held backup's last record from `POSITION`. A relay on the way does not know those records, so their fetch waited without end (seed 651).
- **Cost:** If a break hides a stall, or the main source restarts, within one retention after a backup's origin has died, the main source waits for the rest of that retention. It loses no frame.
- **Rejected:** Continuing at once, and inserting the backup's frames on its return. That puts a lesser source on air beside a healthy one, with pictures up to 10 s old.
- **An unknown backup:** One that begins while its origin is cut off cannot be awaited, so it is inserted late after all (bug 238). Its first announcement makes the delivered epoch list its stalls since that backup's start.
  `backup_that_begins_while_it_is_cut_off_replaces_a_stall` was expected to fail until then.
- **Tests:** In `hidden_stalls::`, `backup_whose_route_returns_last_replaces_the_outage_of_the_main_source` (38 of 54 cases failed before), `backup_whose_route_does_not_return_is_reported` (9 of 12)
  and `backup_replaces_an_outage_within_one_of_its_groups` (9 of 9).
