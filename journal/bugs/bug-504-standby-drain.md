# 504: a drain put the standby encoder on air

- **Found by:** an independent model tester (gateway).
- **Symptom:** Of two encoders with equal priority, the earlier went on air when its gateway drained.
- **Cause:** Its new session kept the source id and got a new start time, which decides between equal priorities.
- **Fix:** If the source id is listed, the new source starts 1 µs after the listed one.
- **Cost:** An encoder that restarts with the same `--hop` while its old session is still listed also keeps its old rank. A gateway whose `--prefix` excludes the broadcast had no listing, which is bug 547.
- **Test:** `gateway::migration::new_session_of_an_earlier_encoder_does_not_replace_a_later_one`, which fails with the old gateway.
