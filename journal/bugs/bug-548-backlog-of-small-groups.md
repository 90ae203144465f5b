# 548: an encoder's outage lost groups beyond a backlog of 1,024

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A cut of 7 s lost about 80 groups at 200 groups a second, and 1,200 to 1,900 at 400, without a log line.
- **Cause:** The queue that orders groups dropped its lowest when full, and receiving outran copying. The set of received numbers had the same kind of limit, at 8,000.
- **Fix:** A full queue stops receiving, so further groups wait in the MoQ library. It holds 8,000, and received numbers are kept as ranges.
- **Cost:** Datagrams wait while the queue is full.
- **Test:** `ingest::group_queue::tests::returns_each_group_of_a_backlog_once_although_the_newest_arrives_first`, and `e2e/cases/run.sh 548`, which lost no group at either rate. The Rust test fails in a build that has the fix disabled.
