# 581: a lift published the whole denied period of a moq-transport encoder

- **Found by:** an independent model tester (fixes of the gateway).
- **Symptom:** An encoder started under a denial, with a first group of 5 frames and then groups of 60. After the lift, 7.7 s later, a viewer played 171 denied frames.
- **Cause:** A new track is copied from group 0 if its backlog is short. A moq-transport fetch has no timestamps, so that was estimated from the frames of group 0.
- **Fix:** On moq-transport, a denied track whose copy starts within 5 s of the lift has no backlog.
- **Cost:** If such a track begins just after the lift, it can lack its first 2 s.
- **Test:** `e2e/cases/run.sh 581`, which fails without the fix. It does not run in CI.
