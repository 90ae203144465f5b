# 702: a source that had just ended a clip failed over slowly

**Found by** an independent model tester (storms): 39 s without a frame for 200 tracks.

**Cause.** The end of any track cleared the intervals of its source. The probes that replace them visited 16 paths a second in rotation, and needed three advances of one track.

**Fix.** Up to four frequent tracks keep their own intervals, which replace those of the source at the end of another. Probes stay on a path that has advanced.

**Cost.** A search of four entries for each chunk at a publisher and its origin; not measured.

**Test.** `source_switches::frozen_source_fails_over_promptly_after_it_has_ended_a_clip`, which failed before.
