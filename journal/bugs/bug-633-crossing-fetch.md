# 633: the resumption of a held route repeated fetched records

- **Found by:** seeds 706017 and 736794.
- **Symptom:** A relay received up to one group twice, with no change of its path.
- **Cause:** Since the fix of [226](bug-226-held-extent.md), a subscriber that returns from a break fetches the known records of a held epoch. When that route resumed, its stream started at the open group, which the fetch includes. In 706017 the fetch was in flight. In 736794 it had been answered 8 s earlier, in a long group.
- **Fix:** A stream that resumes starts after the fetches that its responder has, or has answered during the hold. The first fetch that overlaps the stream within 2 s is cancelled. Its sender then has the announcement, and asks again for what it lacks, as after any `CANCELLED` (`held_fetches.rs`).
- **Cost:** One round trip for the older records of such a fetch. A responder cannot tell it from the fetch of an evicted record, which then waits as long.
- **Test:** `seeds::scenario_crossing_fetch_706017_passes` and the saved scenario `fetched-held-group-736794`, which failed before.
- **The whole seed** 736794 had three running epochs of one source, and a slow reader. It passes since a source runs [one at a time](../one-running-epoch.md), and is saved as `repeated-bytes-736794`. Its cause was not diagnosed.
