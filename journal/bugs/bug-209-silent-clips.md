# 209: silent clips (open for a draining origin)

- **Found by:** an independent model tester (delivery).
- **Symptom:** A firewall's reject rule looked like a crash, so an unconfirmed clip was lost with no `prefix_gap`. So was one from a cut of 2 s before a crash and a quick restart.
- **Cause:** Two rules guessed that a lost origin had hidden nothing: all its known publishers were refused (`ORIGIN_RESET`), or it restarted within 5 s.
  A publisher can connect after a cut, so neither is evidence ([origin-histories](../origin-histories.md)).
- **Fix:** Every stop of an origin causes a gap, unless it drained. A neighbour floods `ORIGIN_DRAIN` when a usable link closes after `GOAWAY`. The 5 s rule remains
  only for such an origin, which keeps its ended tracks announced. `ORIGIN_RESET` and `PUBLISHER_COUNT` are gone.
  A standalone relay has no neighbour, so a subscriber names its crashed relay in `RELAY_CRASH`, and gets a gap from a relay that has not heard of that origin.
- **Upgrade:** A 0.4.0 relay passes no unknown message on, so its `ORIGIN_STOP` counts as a drain. `HELLO` says which relays are newer. On real processes, a drain and an immediate
  restart gave no notice in seven mixes of origin, hub and edge. With 8 s of downtime, only a 0.4.0 hub caused one, as it does among its own version.
- **Cost:** Every crash of an origin causes a notice ([816](bug-816-crash-behind-shared-address.md)).
- **What failed:** Requiring the `CLOSE` of a finished drain. `rolling_restart_causes_no_gap` kills relays that are still draining, as a supervisor with a short timeout does.
  Dropping the message for an unknown origin failed 4 of its 108 cases, because on a new link it precedes the path. A relay's own report of a crash also made it ignore
  a neighbour's `is_missed`, which was silent in 16 of 216 cases of `gap_covers_a_clip_if_every_relay_of_a_long_partition_restarts`. In 52 of them, a subscriber
  that reported its relay's crash by itself named prefixes which a neighbour knew to be unclaimed.
- **Tests:** `gap_covers_a_clip_from_a_short_cut_before_the_crash_of_its_origin` failed in all 12 cases before the fix, and its twin for a standalone relay in all 6 with a clip. `e2e/cases/run.sh 209` runs real processes.
- **What remains:** A draining origin is cut off by resets, takes a clip, dies with its publisher, and restarts within 5 s of the cut. Its neighbours receive the same bytes as
  when a supervisor kills it, so a notice would also follow such a rolling restart. No message can separate the two, because they differ only after the reset.
  Announcing that the last publisher has left, and refusing new ones, would not either: the refused clip dies in its publisher just as silently, as in [210](bug-210-silent-clips.md).
  The only choice is a `prefix_gap` for every drain that is cut short, which `rolling_restart_causes_no_gap` refuses. `gap_covers_a_clip_from_a_reset_before_the_crash_of_a_draining_origin` is expected to fail.
