# 633: a fetch crosses the resumption of a held route (open)

- **Found by:** seed 706017.
- **Symptom:** A relay received 16 records twice, with no change of its path.
- **Cause:** Since the fix of [226](bug-226-held-extent.md), a subscriber that returns from a break fetches the known records of a held epoch. If that route resumes meanwhile, its stream starts at the open group, which the fetch includes. The silent loss was worse, so that fix stays.
- **Fix:** Partial. A stream that resumes starts after the fetches that its responder has. One that is still in flight is answered in full, because a responder cannot tell it from the fetch of an evicted record.
- **Test:** `seeds::scenario_crossing_fetch_706017_passes`, which is expected to fail.
