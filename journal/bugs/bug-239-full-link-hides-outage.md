# 239: a full link hid an outage of the main source

- **Found by:** an independent model tester (core).
- **Symptom:** A viewer's link, or a relay's, lagged by about 5 s while the main source stalled, restarted or crashed. 2 to 8 of 10 viewers lacked those 1.5 to 2.5 s, with no backup and no notice.
- **Cause:** A full send window holds back route changes, and a responder writes only the current state. So neither the stall nor the backup's time on air was announced, and the subscriber believed that the backup had no record from then. If the stall was announced late instead, the main source's tail included records from after it, so the backup started too late.
- **Fix:** A responder announces a route that has switched and switched back as stalled, and then in its state. Older peers accept that. A subscriber that has undelivered records at a stall asks for the epoch's stalls, as after a break.
- **Cost:** Two announcements for each such track, and one round trip before a switch behind a backlog.
- **Test:** `lagging_switches::`, in which 26 of 81 cases failed without the first part, and 11 without the second. `e2e/cases/run.sh 239` failed in each run, and passed in six variants, once each.
- **Wrong guess:** That bursts without a `CLOCK` date the delivered frames too late. A log of the subscriber showed them 0.3 to 0.6 s early, because an overdue `ACK` counts as delay.
