# 260: a live track is not started after short faults (a duplicate of 631)

- **Found by:** seed 805287, which passed on a build from before the origin filters. Why it did was not examined.
- **Cause:** A publisher exits with a running track, and its origin crashes 0.2 s later, while the route is still stalled and not yet detached. The restarted publisher is a new source, and waits for one retention.
  The subscriber receives what it would if the first had only lost its connection, and were to return with a tail. That is [631](bug-631-late-start.md), which has the test.
  Seed 3000527 has the same violation, at a244c1b too, and was not examined.
