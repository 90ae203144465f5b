# 318: a narrower token froze a gateway's viewers, and then ended the gateway

- **Found by:** independent model testers (clients, operator).
- **Symptom:** Viewers of the withdrawn prefix got no frame and no end. The next request for any track made the gateway exit with `unauthorized`. A wider token restored nothing.
- **Cause:** The gateway took every `Uncovered` for its own edit, so it kept the track, and requested it again. It set its listing's interest only once.
- **Fix:** `set_granted_interest` makes the client intersect the set with each `GRANT`, queued edits included, so no race can request a withdrawn path. A track that is uncovered and unlisted is aborted. One that is covered again in another epoch no longer continues the old one.
- **Cost:** None.
- **Test:** `gateway::access::follows_a_narrower_and_then_a_wider_grant_of_its_own_token`, which fails with the old gateway.
