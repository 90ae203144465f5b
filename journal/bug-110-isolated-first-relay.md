# 110: An isolated relay confirmed a short publisher

- **Found by** independent model testing (clients).
- **Symptom.** `pub` exited with 0 within 60 ms, before it had reached its healthy fallback.
- **Cause.** A relay with no link had no neighbour to wait for.
- **Fix.** An isolated relay confirms nothing, and the publisher stays long enough to activate its fallback.
- **Test.** `confirmations::isolated_relay_confirms_nothing`.
- **Exception.** A relay whose last neighbour drained still confirms: without that, `clients_leave_a_draining_relay_and_its_standby_sessions_do_not_delay_it` got status 1 with no loss. By reading, subscribers behind that neighbour can then miss a confirmed clip if it stays away for over one retention. That is not tested.
