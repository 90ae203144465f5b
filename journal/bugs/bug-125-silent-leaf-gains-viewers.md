# 125: Status 0 while the other of two relays was cut off with a new viewer

- **Found by** an independent model tester (core fixes). It came with a fix of [826](bug-826-undecidable-status-1.md), and was in no release.
- **Symptom.** A viewer of the far relay requested a running track 1 s into the cut, and got no frame. `pub` exited with 0.
- **Cause.** The survivor confirmed if the other had not requested the track before its silence.
- **Fix.** An `OUTAGE` precedes that confirmation, so the flush succeeds only if the publisher reaches the other relay or the link returns.
- **Cost.** The power loss of the other relay gives status 1 again.
- **Test.** `flush_results::flush_of_two_separated_relays_succeeds_only_if_its_publisher_reaches_both`, and `e2e/cases/run.sh 125`.
