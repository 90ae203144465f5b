# 106: Two addresses of one relay counted as two copies

- **Found by** independent model testing (clients).
- **Symptom.** `pub` exited with 0 at a cut-off relay, whose crash lost 30 or 31 of 91 frames.
- **Cause.** Two partial confirmations were counted by session.
- **Fix.** Partial confirmations are gone, and an isolated relay confirms nothing.
- **Test.** `confirmations::isolated_relay_confirms_nothing`.
- **Seen failing.** With an isolated relay confirming, as for [110](bug-110-isolated-first-relay.md). Partial confirmations were not restored for that.
