# 109: A flush succeeded although frames had expired unconfirmed

- **Found by** independent model testing (delivery, clients).
- **Symptom.** The relay read a clip, crashed and was down for 14 s. `pub` exited with 0, with 42 of 60 frames lost.
- **Cause.** Loss was derived from `ACK`s alone, and `flush` never checked for it.
- **Fix.** A flush fails if it is unconfirmed at its deadline, or if records expire between two origin processes. `flush` returns `FramesLost`.
- **Test.** `confirmations::flush_fails_if_a_clip_that_a_crashed_origin_has_read_expires`.
- **Seen failing.** Without the check between two origin processes, 10 of 32 cases fail.
