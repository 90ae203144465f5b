# 110: An isolated relay confirmed a short publisher

- **Found by** independent model testing (clients).
- **Symptom.** `pub` exited with 0 within 60 ms, before it had reached its healthy fallback.
- **Cause.** A relay with no link had no neighbour to wait for.
- **Fix.** An isolated relay confirms nothing, and the publisher stays long enough to activate its fallback.
- **Test.** `confirmations::isolated_relay_confirms_nothing`.
- **Seen failing.** With an isolated relay confirming, the test first passed, because `UNDELIVERED` also fails the flush. It now counts the confirmations, and 3 of 3 cases fail.
- **Exception.** The survivor of two relays confirms ([819](bug-819-status-1-without-loss.md)). A wider exception, for any drained neighbour, caused [114](bug-114-drained-hub-confirms.md).
