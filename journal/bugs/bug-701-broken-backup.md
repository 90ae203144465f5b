# 701: a main source yielded to a backup that had lost a track

**Found by** an independent model tester (known items). If the backup lacked video and the main source lost audio, no video arrived.

**Cause.** A held route counted as healthy.

**Fix.** An origin announces an overdue continuous track of a held source as stalled. A source with such a track is no backup.

**Test.** `continuous_tracks::main_source_does_not_yield_to_a_backup_that_has_lost_a_track`: 12 of 12 cases failed before.

## Both lose a track at once

**Cause.** Both origins reached the same deadline together, so the backup's announcement arrived after the main source had yielded.

**Fix.** A held track is announced as stalled after half of its timeout, and at most 250 ms before its deadline. A failover takes no longer.

**Rejected.** A round trip to the backup's origin before each such switch, which delays every failover.

**Limit.** The switch still happens if the backup's track stops over 225 ms after the main source's, less the one-way delay between their origins. The main source's origin then has the same evidence as for a healthy backup. `main_source_does_not_yield_to_a_backup_that_loses_the_same_track_later` is expected to fail.

**Cost.** A held track with a pause of over 225 ms changes its state twice.

**Test.** `main_source_does_not_yield_to_a_distant_backup_that_loses_the_same_track`, which was expected to fail.
`encoder_with_a_lost_track_is_preferred_to_a_frozen_one` expected the switch in 4 of its 12 cases, and now in none.

## A frozen source without a history beside a backup that has lost a track

**Found by** an independent model tester's random source changes (core), rerun: nobody got the one track that was being sent.

**Cause.** A source with too few records is judged by probes of its backups. An overdue track replaced those probes by the rule above, under which this backup does not count.

**Fix.** The probes continue while the source has no history.

**Test.** `backup_with_a_lost_track_replaces_an_encoder_that_freezes_before_it_has_a_history`: 6 of 6 cases failed before.
