# 916: `trace` says that a connected publisher has left

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** From about 15 s after a track's end, the state was `not_published`, with "the track's publisher has left", although that publisher was connected.
- **Cause:** `/v1/last-record` gave the age of the last record, but not whether that was the track's end.
- **Fix:** It has `is_ended`, and the state stays `ended`, with `relay` and `idle_ms`, because no publisher's name is kept. Of two origins that remember the path, the one with the later record decides.
- **Cost:** None. A 0.4.0 origin still gives `not_published`.
- **Test:** `operations::diagnosis::trace_names_an_ended_track_that_has_left_the_cache` failed without the fix. `e2e/cases/run.py 916` has the finder's script.
