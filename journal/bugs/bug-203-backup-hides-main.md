# 203: a backup at the subscriber's relay lost frames of a healthy main source

**Found by** an independent model tester (clients). A 4 s restart or pause of that relay left 4 s without a frame of either source, and no gap.

**Cause.** The returning relay releases the backup before it has the main source's route. The subscriber switched to the backup's newest
group, and then back to the main source's newest group.

**Fix.** Those of 202 and 204: no switch during the listing, and each epoch starts at the time up to which its path is delivered.
If the relay completes its listing before it has regained its links, the backup's frames cover the outage.

**Test.** `source_switches::backup_at_the_edge_causes_no_loss_when_that_relay_returns`. Before, 3.84 s had no frame after the pause.
