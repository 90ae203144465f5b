# 547: a drain changed an encoder's rank outside `--prefix` (partly fixed)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** With ingest gateways whose `--prefix` excluded the broadcast, a drain put the standby on air.
- **Cause:** An encoder's rank comes from the listing of its earlier session (bug 504), which such a gateway does not follow.
- **Fix:** It lists that broadcast once, on a relay session of its own, with its token or else the encoder's.
- **What remains:** If neither token may view the broadcast, the relay lists nothing. The rank would have to come from the relay, in a new message that tells a publisher about sources which it may not view.
- **Cost:** Each such broadcast starts one connection and one listing later, at most 3 s.
- **Test:** `gateway::encoder_sessions::encoder_keeps_its_rank_on_a_gateway_whose_prefix_excludes_the_broadcast`, which fails with the old gateway, and `e2e/cases/run.sh 547`. `encoder_keeps_its_rank_if_no_token_may_view_the_broadcast` is expected to fail.
