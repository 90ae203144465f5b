# 575: a lost connection sometimes ended an encoder's tracks at once

- **Found by:** a model fixer, in one of four logged runs of the case of bug 554.
- **Symptom:** A WebSocket encoder was reset. The log said `internal error`, and its tracks did not wait for its return, so the broadcast was retracted.
- **Cause:** After a transport error, the MoQ library closes the session with an internal error, and can report that close in place of the error. The gateway waited only after a transport error.
- **Fix:** It waits after both.
- **Cost:** If an encoder itself closes with an internal error, its broadcast is retracted 3 s later, and its backup starts when the source stalls (450 ms).
- **Test:** `gateway::continuity::new_session_continues_the_open_group_after_an_internal_error_has_closed_the_old_one`, which fails with the old gateway.
