# 816: a crash without loss causes a prefix gap (open)

- **Found by:** an independent model tester (field), for a publisher that uses a name with two addresses.
- **Symptom:** An origin's crash gives a `prefix_gap` although no frame is lost. Since the fix of [209](bug-209-silent-clips.md), every crash does.
- **Cause:** The survivors receive the same bytes in two histories. In one the origin crashes. In the other its connections are reset at that moment, it takes a clip from a new
  publisher, and both stop. P4 requires a notice in the second, so the first gets it too. "No `prefix_gap` after a crash whose publishers reconnect" contradicts P4, and a needless
  notice is the lesser harm.
- **Tried:** Reports from the publishers, and a 5 s minimum ([origin-histories](../origin-histories.md)). Both lost clips silently.
- **Tests:** `e2e/cases/run.sh 816`, and the tests marked with this bug in `origin_crashes.rs`, `prefix_gaps.rs`, `recalls.rs` and `mesh/failover.rs`, are expected to fail.
  Most have a twin with a draining origin, which must pass.
