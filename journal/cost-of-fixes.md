# What the fixes of 0.5.0 cost together

`trackmesh bench generate KIND --seed 1`, then `bench replay`, on release builds and an otherwise idle virtual machine with 32 cores (AMD EPYC).
0.4.0 (7232cd8) and the new build ran alternately, three times each. Each column has the three runs in order. No run had a gap or a violation.

| Trace | Build | Relay CPU (s) | Black screen p99 (ms) | Delivery p99 (ms) |
|---|---|---|---|---|
| `match-night`, 40 relays | 7232cd8 | 62.7, 74.5, 80.0 | 9.7, 10.2, 10.5 | 21.5, 21.5, 22.5 |
| | b82de07 | 68.0, 74.8, 69.9 | 10.0, 11.8, 10.2 | 22.0, 22.0, 21.5 |
| `restart-cascade`, 401 relays | 7232cd8 | 342, 338, 348 | 90, 80, 32 | 336, 96, 205 |
| | d1a6ad4 | 313, 340, 358 | 221, 66, 43 | 188, 92, 45 |

The medians of the new build are within the old ranges for CPU and joins. The cascade's host was shared: its cores waited for 138 to 354 s in each run,
so its delays say little. These traces have no backup source and no gateway, and do not measure the publisher's larger cache or its later exit.

`edit-storm` had no violation in one run of 7db105a on 9 busy cores. The cascade had about 14,000 there (bug 815); 0.4.0 was not run on those cores.
