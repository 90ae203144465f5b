# Bug 806: a move removed live tracks from watchers

Found by an independent model tester (storms).

**Symptom.** A drain or cost change removed tens of thousands of live tracks from `ls --watch`, and added them again.

**Cause.** Pending routes-only routes were withdrawn 1.5 s after a change of upstream, whatever the progress.

**Fix.** They stay while a usable previous upstream has them, or the new upstream is activating routes or reading a backlog of resume cursors. Counting activations alone was tried first, and failed beside a subscriber of the same tracks. A watcher may learn later of a track that ended during a failover.

**Test.** All four cases of `watcher_keeps_live_tracks_while_a_slow_listing_advances` failed before the fix.
