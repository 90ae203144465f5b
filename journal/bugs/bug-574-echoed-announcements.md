# 574: a client that announced what it viewed kept that broadcast alive

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** One `moq` process on moq-lite 04 or 05 imported a broadcast and exported another. The gateway listed it as an encoder of both, and never retracted the second.
- **Cause:** Each session's table of received announcements had its own hop id, and the announcements to viewers had another, so neither end saw the loop.
- **Fix:** All tables of a gateway have one hop id.
- **Cost:** None known.
- **Test:** `gateway::announcements::client_that_publishes_what_it_views_is_no_encoder_of_that`, which fails with the old gateway, and `e2e/cases/run.sh 574`.
