# 213: late join of crashed publisher

- **Found by:** an independent model tester (core).
- **Symptom:** A track that was requested during a 4 s break got no event if its publisher crashed in that break.
- **Cause:** A subscriber ignored a detached track unless its newest group began after the request. The open group can have later frames too, which an announcement does not show.
- **Fix:** A late detached track is sought. Its origin answers with an `end_seq` of 0 if it has had no record since the request, and only then is the track ignored.
- **Cost:** One `SEEK` for such a track. A 0.4.0 origin never gives that answer, so its open group is delivered even if it precedes the request.
- **Tests:** `track_of_a_crashed_publisher_starts_late_only_if_it_has_a_frame_from_after_the_request` failed in the 4 of 8 cases with such a frame. `e2e/cases/run.sh 213` runs real processes.
