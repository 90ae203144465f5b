# 112: status 0 after loss (open)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** `pub` exits with 0 although a subscriber lost frames, with a notice: after a hub's outage of over one retention, or its restart under a frame that takes that long.
- **Cause:** By reading, the origin waits only for its neighbours, any one of them suffices, and isolation counts only during a flush.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 112`, which is expected to fail.
