# 580: a client's drain took another encoder's broadcast off air

- **Found by:** an independent model tester (fixes of the gateway).
- **Symptom:** One `moq` process imported a broadcast and exported another, on a gateway that drained. The next gateway published the exported one as a later source, all its viewers got a retraction, and their `moq export ts` exited with 1. 4 of 4 runs showed it, and 3 of 3 before the fix of bug 574.
- **Cause:** The client announces what it has from the old gateway to the new one. A gateway recognized only its own hop id (bug 574).
- **Fix:** Every gateway's announcement has a hop that it derives from the source and the name. A gateway lists a broadcast before it publishes it in any case, and now drops one whose route has the hop of a listed source.
- **Not built:** Hop ids with a mark that all gateways recognize. That needs no listing, but would also refuse a broadcast that a client forwards from another mesh.
- **Limit:** A gateway that may not list the broadcast, with its own token or the client's, cannot recognize it. Such a client cannot have viewed it with that token.
- **Test:** `gateway::announcements::client_that_announces_what_it_views_at_another_gateway_is_no_encoder_of_that` and `e2e/cases/run.sh 580`.
