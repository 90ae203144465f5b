# 807: a track that was requested in a break started at group 0, with a gap over its whole past

**Found by** independent model testers (delivery, history). A scoreboard that was requested in a 1.6 s break got a gap for groups 0 to 40, and lost its open group 40. After a 14 s break, a video track's gap named 33 groups from before the request.

**Cause.** An old open group expired as soon as it closed. And a publisher knew no time of an expired group, so the subscriber reported all of them.

**Fix.** A publisher keeps the whole group that was open one retention ago. It also keeps the start times of its groups as runs of nearly constant duration (`group_times.rs`), and names an expired
target in `HISTORY`. The named group had certainly begun at the target, so no due group is omitted, and it was open at most 500 ms earlier.

**Cost.** Up to one more cached group for each published track, and 40 bytes for each run, of which there are at most 64.

**Not covered.** If a track has had over 64 irregular groups since the request, or its publisher is gone or older, the gap still starts at group 0.

**Tests.** `requests_in_breaks::`.

**With the fix disabled,** 4 of 6 cases without the retained group, and 4 of 4 without the expired target failed.
