# 314: viewers took the descriptors that links and reloads need

- **Found by:** independent model testers (operator, field).
- **Symptom:** An edge with 64 descriptors and 80 viewers had no link 20 s after its hub's restart, and its reload failed.
- **Cause:** Only pending handshakes were bounded by the descriptor limit. A gateway had no such bound.
- **Fix:** Sessions get three quarters of the limit, less 24. A relay refuses a client with `too_many_sessions` if that leaves no descriptor for each peer that it lists, or for as many links as it has ever had. Handshakes get an eighth instead of half. A gateway bounds its TCP connections likewise.
- **Cost:** With a limit of 1,024, a relay admits 744 sessions. The shipped units' 65,536 allows more than the default `max_sessions`.
- **Test:** `runtime::connections::clients_leave_descriptors_for_a_lost_link` and `gateway::isolation::viewers_leave_descriptors_for_an_encoder_and_a_reload`, which fail with the old executables.
