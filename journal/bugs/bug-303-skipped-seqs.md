# Bug 303: skipped seqs

Found by an independent model tester (guards). Skipped `seq` numbers stopped an origin for 25 s.

- Cause: Each hole scanned all later records.
- Fix: Segments index their boundaries, and a track caches about 512 holes at most. Readers must fetch evicted records again.
- Test: `faulty_publishers::cached_holes_of_a_track_are_bounded`.
