# 612: a viewer at a slow fallback cost the viewers of a healthy relay frames (partly open)

**Found by** an independent model tester (admitted defects), and by seed 602951.

**Cause.** `OVERLOAD` from the slow relay moves the publisher there. Its own link then lags, and it compared the two relays by throughput.
That of the healthy relay is the throughput of the slow path behind it, so the publisher stayed, and every viewer lagged. In the seed, the
subscriber also follows the publishers to the slow relay, and then splits between both.

**Fix.** A relay that passes on `OVERLOAD`, and has another reader of that source which does not lag, sends a copy that names the origin itself. A publisher prefers
a relay for which it has that to one whose session lags, and returns to the latter only if a probe shows capacity for its whole rate. A split between a relay whose reports all concern other relays
and one whose session lags ends once both are full.

**Tried.** The same preference without that knowledge was reverted. After a dip of its own link, a publisher whose only viewer was behind the slow path returned to it, and an
independent model tester lost 843 of 1,801 frames where earlier builds lost 0 to 330.

**Cost.** The publisher still tries its fallback, which delays the healthy viewers by a few seconds. The viewers behind the slow path get less than the fallback's link would give them.
A relay examines at most 256 tracks of its upstream for such a reader, so a hub with more can miss one.

**Open.** The script still lost 263 and 382 of 4,280 frames. It lost none with one publisher, or if the subscriber lists no fallback.

**Test.** `slow_fallbacks::publisher_returns_to_the_relay_at_which_some_viewers_do_not_lag` fails all 12 cases without the preference. There is also `viewer_at_a_slow_fallback_takes_no_frame_from_the_healthy_relay`. `e2e/cases/run.sh 612` is expected to fail.
