# 828: A fetch of a held backup's group failed as `incomplete`

- **Found by:** an independent model tester (core).
- **Symptom:** With no fault, a fetch of a complete, cached group of a held backup failed with `incomplete`.
- **Cause:** A held route advances neither `join` nor `known_end`, and both limited a fetch.
- **Fix:** For a held route the publisher decides. The subscriber and each relay may fetch up to the position in its answer.
- **Cost:** It needs upgraded relays.
- **Test:** `rewind::fetch_returns_a_complete_group_of_a_held_backup`, which failed without the fix. `fetch_of_held_backup.py` passes.
- **Remains:** By reading, a lagging or interrupted track can still answer `incomplete` for a group whose end has not reached the subscriber. That was not reproduced.
