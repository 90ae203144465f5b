# 606: longer route (open)

- **Found by:** an independent model tester (field).
- **Symptom:** After a reroute from 20 to 100 ms with 1% packet loss, a link loses over 70% of its frames. Plain BBR keeps up.
- **Cause:** `tcpi_min_rtt` is a minimum over 300 s, so `congestion/mod.rs` takes the longer route for a queue.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 606`, which is expected to fail.
