# 579: the exit of a moq-transport encoder is sometimes reported as an abort

Open.

- **Found by:** a model that looked for the cause of a flaky round-trip test (`flaky-checks.md`).
- **Symptom:** `moq import` reaches the end of its input, and a viewer's `moq export` exits with an error: 7 of 60 runs, 5 of 60 on 0.4.0, and 0 of 60 with encoders on moq-lite.
  In the round-trip test every frame had arrived in each of about 70 such runs. Bug 576 hid most of them from moq-transport viewers.
- **Cause:** On moq-transport the moq crates close a session without waiting for the ends of its tracks, so the gateway takes a close with `NO_ERROR` as their end. Two races defeat that.
  Usually the importer's stream resets arrive before its close, and the tracks end with `Stream(Cancel)`. Once, the close was clean, but the gateway's MoQ library ended the tracks with `Dropped`.
- **Tried:** Raw QUIC instead of WebTransport had such resets too. No fix was written: a reset is also how an encoder abandons a track, and a clean end of that one would be a wrong answer.
  `Dropped` could count as the end if the session then closes with `NO_ERROR`.
- **Test:** `e2e/cases/run.sh 579`, which is expected to fail.
