# 701: a main source yielded to a backup that had lost a track

**Found by** an independent model tester (known items). If the backup lacked video and the main source lost audio, no video arrived.

**Cause.** A held route counted as healthy.

**Fix.** An origin announces an overdue continuous track of a held source as stalled. A source with such a track is no backup.

**Open.** If both lose a track within the delay between their origins, the switch still happens.
`encoder_with_a_lost_track_is_preferred_to_a_frozen_one` expected that switch in all 12 cases, and now in the 4 with distant origins.
`main_source_does_not_yield_to_a_distant_backup_that_loses_the_same_track` is expected to fail. A fix, not tried, would wait for a round trip to
the backup's origin before every such switch.

**Test.** `continuous_tracks::main_source_does_not_yield_to_a_backup_that_has_lost_a_track`: 12 of 12 cases failed before.
