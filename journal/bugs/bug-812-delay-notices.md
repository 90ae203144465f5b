# 812: an idle track stayed interrupted after its path had recovered

**Found by** an independent model tester (admitted defects).

**Cause.** Nobody behind a queue or a break can tell an idle track from a late one, and only a frame ended an interruption.

**Fix.** If an interrupted track has a route and has had no sign of lag for 3 s, the subscriber probes its publisher. A prompt answer that shows no undelivered record causes the new event `TrackResumed`.
The end of the `OVERDUE` messages alone proves nothing, because a starved relay sends none either.

**Tried.** Without a limit, the probes of 10,000 idle tracks delayed a camera on a slow link, and cost frames on saturated cores.

**Cost.** Up to 32 `SEEK`s a second while no source lags, so 10,000 idle tracks need 5 minutes. There is one more kind of event.

**Test.** `stall_notices::idle_track_is_resumed_once_its_path_has_recovered`. The oracle refuses the event if a frame is overdue.

**With the fix disabled,** 8 of 8 cases failed.
