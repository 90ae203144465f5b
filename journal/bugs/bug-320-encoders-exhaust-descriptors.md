# 320: encoders exhausted a gateway's descriptors

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A gateway with two relays and a limit of 256 descriptors admitted 79 encoders, and had none left. SIGHUP could not read the deny list, so a revoked viewer stayed, and `/readyz` did not answer.
- **Cause:** The fix of bug 314 counted only clients' TCP connections. Each encoder, on QUIC too, opens one more for each relay.
- **Fix:** Those count too, as do the ones that list a broadcast outside `--prefix`. They may also take half of the reserved quarter, so that viewers cannot keep an encoder from its relays. Beyond that the encoder is refused with `too_many_sessions`.
- **Second fix:** The test then failed on a host with more cores. Each worker thread keeps `/proc/thread-self/schedstat` open, which the fixed reserve of 24 did not cover. The gateway now subtracts its threads and its own relay sessions, and the test sets 32 threads.
- **Cost:** In the same run the first fix admitted 57 encoders, with 191 descriptors.
- **Test:** `gateway::isolation::encoders_leave_descriptors_for_a_reload`, and `e2e/cases/run.sh 320`, which both fail without the fix.
