# 569: a denial within one group repeats that group's start (open)

- **Found by:** an independent model tester (gateway fixes), in a case of bug 565.
- **Symptom:** After a denial of 0.3 s at the relay and the encoder's gateway, the viewer's next subscription had the open video group's first frame again: in 4 of 6 runs with a move, 1 of 2 without, and 2 of 3 without one on d939784.
- **Cause:** By reading, the copy resumes at the newest group, which was open before the denial, and the viewer's gateway does not record the served groups of a denied track.
- **Tried:** Nothing yet.
- **Test:** `e2e/cases/run.sh 569`, which is expected to fail.
