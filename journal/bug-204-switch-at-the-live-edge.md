# 204: a source switch discarded what a subscriber had yet to receive

**Found by** an independent model tester (clients). After a break, behind a blocked stdout or in a rewind, 2 to 7 s had no frame of any source, and no gap.

**Cause.** Route states overtake records, so a switch took place at the live edge, wherever the subscriber was.

**Fix.** Each path has `delivered_until`, the publication time up to which it is delivered, kept with the tombstones. A predecessor first
delivers its known records; any remainder is a gap. A successor whose start is over 750 ms later seeks that time. A backup that has ended meanwhile can
be the successor, also before a third epoch.

**Tried.** At first, an ended backup superseded a stalled main source, which then counted as covering the same time and started again, without end.
A stalled epoch now covers nothing.

**Cost.** One more round trip to the publisher, for a subscriber that is behind.

**Not covered.** By reading: if the main source stalls and recovers within one break, the subscriber gets all its frames, but not the backup's
for the stall. Records carry no publication times that would show it.

**Test.** `source_switches::source_changes_during_a_break_lose_nothing`: 45 of 54 cases failed before.

**Open.** An independent model tester (source switches and gateway) reproduced that case in 2 of 2 runs: `clients/repeated_switches.py stall`, which is expected to fail.
