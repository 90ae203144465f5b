# 538: a refused encoder was announced

- **Found by:** an earlier model tester, once. The model that tried that lead reproduced it.
- **Symptom:** During its relay's outage, viewers at an encoder's gateway got an announcement and a retraction for each of its attempts.
- **Cause:** The broadcast was registered before its publisher had connected.
- **Fix:** The order is reversed.
- **Cost:** None.
- **Test:** `gateway::ingest::does_not_announce_an_encoder_that_no_relay_accepts`, which fails with the old gateway.
