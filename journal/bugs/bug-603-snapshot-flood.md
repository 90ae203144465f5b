# Bug 603: each widen resent every route beside a watcher

Found by an independent model tester (routing).

**Symptom.** With a gateway or `ls --watch` downstream, edits took 33 Mbit/s instead of 0.036.

**Cause.** `UNPARK` is written at the end of a slice, so it was refused for any track that another class covered. Beside a viewer of another class, each widen also sent a `RESUME` for every route.

**Fix.** Pending `UNPARK`s are written before any other message about the same track, and the restriction is gone. A parked route that shares a live stream gets no `RESUME`.

**Test.** `widen_beside_another_class_announces_no_route_again` counted 45,000 needless `ANNOUNCE`s, and as many `RESUME`s, before the fix.
