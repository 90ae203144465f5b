# 612: a viewer at a slow fallback costs the viewers of a healthy relay frames (partly open)

**Found by** an independent model tester (admitted defects), and by seed 602951.

**Cause.** `OVERLOAD` from the slow relay moves the publisher there. Its own link then lags, and it compares the two relays by throughput.
That of the healthy relay is the throughput of the slow path behind it, so the publisher stays, and every viewer lags. In the seed, the
subscriber also follows the publishers to the slow relay, and then splits between both.

**Fix.** A split between a relay whose reports all concern other relays and one whose session lags ends once both are full. The comparison
by throughput remains.

**Tried.** A publisher preferred a relay whose reports all concern other relays to one whose session lags. That passed all 40 cases of the
test, but not the seed, and was reverted: after a dip of its own link, a publisher returned to a path with a fifth of its rate, and an
independent model tester lost 843 of 1,801 frames where earlier builds lost 0 to 330 (see 628). The publisher would need to know whether it
has viewers that are not behind the reported path.

**Test.** `slow_fallbacks::viewer_at_a_slow_fallback_takes_no_frame_from_the_healthy_relay` failed 2 of 40 cases without both rules, and passes.
Seed 602951 is among the saved scenarios, but has passed and failed with unrelated changes. `e2e/cases/run.sh 612`, which lost frames
in 3 of 8 runs, stays an expected failure.
