# 566: groups that are fetched from a moq-transport encoder have wrong timestamps (open)

- **Found by:** a model fixer, while tracing bug 554.
- **Symptom:** With a 100 ms round trip, a viewer's first audio groups had timestamps of about 221,719,000 s, and the later ones those of the encoder, from 0. 4 of 4 runs showed it, as did 0.4.0. No later group was lost.
- **Cause:** The gateway fetches the groups that precede its subscription, at a track's start and after a move. The encoder's MoQ library (moq-net 0.3.18) answers a standalone `FETCH` without timestamps, and the gateway's library stamps such frames with its clock.
- **Not built:** The timestamps are not on the wire, so any replacement would be a guess. Omitting those groups would lose them. A joining fetch has timestamps, but by reading it needs a subscription with a start, for which the library sends its whole cache.
- **Test:** `e2e/cases/run.sh 566` is expected to fail.
