# 311: a gateway's renewed token did not reach its encoders

- **Found by:** an independent model tester (guards).
- **Symptom:** Without `--token-key`, an encoder's tracks ended when the gateway's first token expired.
- **Cause:** Each session copied the token at its start, and a renewal reached only the subscriber and the watcher.
- **Fix:** Each publisher that acts with the gateway's token reads it when it connects, and follows it until it has closed.
- **Cost:** None.
- **Test:** `gateway::access::renews_the_token_of_an_encoder_that_acts_with_the_gateways`, which fails with the old gateway.
