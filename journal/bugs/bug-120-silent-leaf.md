# 120: A track that began in a long outage between two relays was lost with status 0

- **Found by** an independent model tester (core fixes).
- **Symptom.** The link was silent for 16 s, a track began 1 s into that, and 120 of 571 frames expired.
- **Cause.** The rule of [117](bug-117-hub-outage.md) for an isolation skipped a silent leaf, whose lost interest cannot cover an origin that had no claim yet.
- **Fix.** It applies to the tracks that begin in such an isolation. Applying it to all would fail every publisher of a pair after a reboot of the other host.
- **Test.** `flush_results::long_silence_between_two_relays_fails_only_a_track_that_the_other_may_want`.
