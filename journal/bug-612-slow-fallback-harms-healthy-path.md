# 612: a viewer at a slow fallback cost the viewers of a healthy relay frames (partly open)

**Found by** an independent model tester (admitted defects), and by seed 602951.

**Cause.** `OVERLOAD` from the slow relay moved the publisher there. Its own link then lagged, and it compared the two relays by throughput.
That of the healthy relay was the throughput of the slow path behind it, so the publisher stayed, and every viewer lagged.

**Fix.** A publisher prefers a relay whose reports all concern other relays to one whose session lags. A split between two such relays ends
once both are full. It may still try the slow relay, which delays frames for a few seconds.

**Cost.** If all viewers are behind a full path, and no split fits, the publisher keeps that path although its own slow link may be faster.

**Test.** `slow_fallbacks::viewer_at_a_slow_fallback_takes_no_frame_from_the_healthy_relay` failed 2 of 40 cases before. The tester's script lost nothing in one run, with 11 interruptions.

**Open.** Seed 602951 has passed since the commits for bugs 218, 805 and 811, without a diagnosis, and is among the saved scenarios. Its cause is not fixed, and no test shows it now. While the publishers try the slow relay, the subscriber follows them there, and
then splits between both relays. Probing the fallback before the trial would avoid that, and was not tried.
