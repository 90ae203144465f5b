# 204: a source switch discarded what a subscriber had yet to receive

**Found by** an independent model tester (clients). After a break, behind a blocked stdout or in a rewind, 2 to 7 s had no frame of any source, and no gap.

**Cause.** Route states overtake records, so a switch took place at the live edge, wherever the subscriber was.

**Fix.** Each path has `delivered_until`, the publication time up to which it is delivered, kept with the tombstones. A predecessor first
delivers its known records; any remainder is a gap. A successor whose start is later seeks that time. A backup that has ended meanwhile can
be the successor, also before a third epoch.

**Tried.** At first, an ended backup superseded a stalled main source, which then counted as covering the same time and started again, without end.
A stalled epoch now covers nothing.

**Cost.** One more round trip to the publisher, for a subscriber that is behind.

**Test.** `source_switches::source_changes_during_a_break_lose_nothing`: 45 of 54 cases failed before.

## A stall that begins and ends within the break

**Found by** an independent model tester (source switches and gateway): `clients/repeated_switches.py stall` had no frame of either source for 4 s.

**Cause.** The subscriber sees only the last state of a route, and records carry no publication times that would show the stall.

**Fix.** A publisher remembers its sources' stalls, and lists them in `HISTORY` before it answers a `SEEK`. When the route of an epoch with a backup returns, its delivery pauses for that
answer. At each stall it fetches the backup's groups of that time, and switches to them and back in one step (`missed_stalls.rs`). The main source loses no frame.
`HISTORY` is optional and the ordinary `POSITION` ends the wait, so an older publisher or relay causes no timeout.

An independent model tester (core fixes) found the same hole for an epoch that begins within the break. A new epoch that is over 2 s old, and has a backup, now asks too.

**Rejected.** Sampling both epochs with `SEEK` needs no new message, but cannot tell a stall from a long group.

**Cost.** One round trip to the publisher after a break of over 1 s, on paths with a backup, and two more for each stall. Each step gives up after 5 s.

**Not covered.** By reading: a break so short that no route changes. Bugs 222 and 223 were further variants.

**Test.** `source_switches::backup_replaces_the_stalls_that_the_main_source_has_during_a_break`.

**With the fix disabled,** 42 of 54 cases of `source_changes_during_a_break_lose_nothing`, 36 of 36 of the stalls in a break, and 3 of 6 of an epoch that begins in one failed.
