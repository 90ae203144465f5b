# 513: `--prefix` announced a local encoder outside the prefix

- **Found by:** an independent model tester (gateway).
- **Symptom:** The broadcast was announced, and requests for it were never answered.
- **Cause:** Local encoders were announced without the listing, and so without its filter.
- **Fix:** A local encoder is announced only if its name overlaps a prefix.
- **Cost:** None.
- **Test:** `gateway::isolation::does_not_announce_a_local_encoder_outside_its_prefixes`, which fails with the old gateway.
