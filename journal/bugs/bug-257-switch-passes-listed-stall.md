# 257: a switch passed a stall that was still being listed

- **Found by:** an independent model tester, with a relay that is paused for 6 s while the main source stalls for 4.7 s of them.
- **Symptom:** About 4 s came from neither source, with no notice.
- **Cause:** The main source's backlog arrived first, on a stalled route, and the subscriber asked for its stalls beside the delivery. The backup's route became live
  before the answer. The switch ended the recovery, and the backup started at the time of the main source's last frame, which was after the stall.
  Only a live or held epoch delayed a switch for its recovery, because a frozen publisher never answers.
- **Fix:** A stalled epoch delays the switch too, while its last record is under 750 ms old. Such a publisher answers within a round trip, and a frozen one delays nothing.
- **Test:** `hidden_stalls::backup_replaces_a_stall_during_an_outage_of_the_only_relay`, in which the paused relay's cases failed before the fix.
  The tester's script, `e2e/cases/run.sh 257`, lost nothing on 12 paths in each of its four variants after the fix.
- **Not changed:** If both sources' links are cut, and the backup's times out last, the backup is on air by then and ends as `lost`. A source that has had that notice replaces no later stall (D8).
