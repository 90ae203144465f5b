# 712: a session that a publisher kept after all put the backup on air

- **Found by:** seed 1726 with `--storm`.
- **Symptom:** A healthy main source was superseded by its backup, over 5 s after the last fault.
- **Cause:** A redundant session gets no records in the last 375 ms before its close, so its origin stalled the source. The publisher then preferred that session again, and closed the other while the source still counted as recovering. `HANDOVER`, which suspends that judgement, was sent only on a slow session ([703](bug-703-backup-airs-during-move.md)).
- **Fix:** A publisher sends `HANDOVER` on every session that it is about to close.
- **Cost:** If such a session is kept and the publisher's host freezes within 2 s, its backup starts at their end.
- **Test:** The saved scenario `kept-redundant-session-1726`, which failed before.
