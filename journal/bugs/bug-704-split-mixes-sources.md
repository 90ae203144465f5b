# 704: a stopped track left half of a split source's tracks on each encoder

**Found by** an independent model tester (admitted defects): 4 tracks from each encoder, 5 to 10 s after the stop.

**Cause.** Each origin judges only its own continuous tracks, so the other origin kept its half live.

**Fix.** An origin that makes a split source yield sends `YIELD` to its publisher, once a second. The publisher announces the source as stalled on every session, until 2 s after the last.

**Rejected.** The other origin could watch the first one's routes, but sees them only where their claims overlap.

**Cost.** A split source returns up to 2 s later.

**Test.** `publisher_splits::stopped_continuous_track_switches_the_tracks_of_both_origins`, and `e2e/cases/edge_cases/split_mixes_sources.py`.

**With the fix disabled,** 2 of 2 cases failed.
