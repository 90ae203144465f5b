# 506: an encoder's outage within retention lost frames

- **Found by:** two independent model testers (gateway, field).
- **Symptom:** After 7.5 s without packets, 30 of 225 video and 75 of 225 audio frames were missing.
- **Cause:** The gateway subscribed with a max age of 5 s.
- **Fix:** After the first group it raises that to 20 s, so that a new subscription's backlog stays at 5 s. The same outage then lost no frame, in one run.
- **Cost:** A congested encoder keeps sending older groups, after its newer ones. The track's own max age still bounds the recovery.
- **Test:** `gateway::ingest::accepts_groups_that_are_one_retention_late`, which fails with the old gateway.
