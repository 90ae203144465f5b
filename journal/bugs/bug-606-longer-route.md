# 606: a link collapsed after a reroute to a longer, lossy path

**Found by** an independent model tester (field). After a reroute from 20 to 100 ms with 1% packet loss, a link lost over 70% of its
frames. Plain BBR kept up.

**Cause.** `tcpi_min_rtt` is a minimum over 300 s, so the supervisor took the longer route for a queue, and selected Reno, whose slow start
ended at the first loss. Each restart of BBR loaded the stale minimum again, and postponed the probe that would have replaced it.

**Fix.** While the round trip is twice the minimum and over 0.3% of the segments are retransmitted, a running BBR is neither restarted nor
replaced (`lossy_path.rs`). If the loss begins while Reno runs, Reno starts its slow start again at each sample.

The longest delay in one run each, none with a loss:

| Reroute, loss and demand | Only Reno's restarts | Only the undisturbed BBR | Both |
|---|--:|--:|--:|
| 20 to 100 ms, 1%, 20 Mbit/s | 0.68 s | | 0.49 s |
| 40 to 200 ms, 1%, 8 Mbit/s | 1.07 s | 0.73 s | 0.60 s |
| 10 to 100 ms, 2%, 10 Mbit/s | 3.83 s | | 0.72 s |

**Cost.** After 1 MiB, Reno starts only once the round trip has been long for four round trips. On such a lossy path, BBR's probe stalls the
link for 200 ms every 10 s until the kernel's minimum expires. Reno backs off less from competing flows, which was not measured.

**Test.** `e2e/cases/run.sh 606`, which failed before.
