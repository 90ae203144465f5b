# What the fixes of 0.5.0 cost together

`trackmesh bench generate KIND --seed 1`, then `bench replay`, on release builds and an otherwise idle virtual machine with 32 cores (AMD EPYC).
0.4.0 (7232cd8) and a7f40b4 ran alternately, three times each. Each column has the three runs in order. No run had a gap or a violation.

| Trace | Build | Relay CPU (s) | Black screen p50 (ms) | Black screen p99 (ms) | Delivery p99 (ms) |
|---|---|---|---|---|---|
| `match-night` | 7232cd8 | 77.4, 90.2, 83.4 | 3.5, 4.5, 3.7 | 12.0, 25.1, 15.4 | 21.5, 25.6, 22.5 |
| | a7f40b4 | 74.0, 83.2, 86.3 | 3.3, 3.7, 4.0 | 11.0, 12.5, 12.5 | 21.0, 21.0, 22.0 |
| `edit-storm` | 7232cd8 | 29.2, 31.2, 30.1 | 8.5, 9.0, 8.7 | 96, 96, 96 | 50, 55, 58 |
| | a7f40b4 | 34.6, 31.9, 34.6 | 11.5, 10.8, 11.3 | 96, 96, 96 | 61, 61, 62 |
| `restart-cascade` | 7232cd8 | 358, 305, 302 | 4.7, 31, 32 | 52, 303, 176 | 63, 377, 164 |
| | a7f40b4 | 333, 365, 316 | 15, 9.2, 2.4 | 84, 51, 7.8 | 100, 59, 23 |

In the edit storm, the medians rose by 15% for relay CPU, 2.6 ms for a join and 6 ms for delivery, each beyond the old range. Which fix costs that was not measured.
The other two traces show no cost. The host was shared: its cores waited for 11 to 360 s in each run of the three traces, so the cascade's delays say little.
These traces have no backup source and no gateway, and do not measure the publisher's larger cache or its later exit.

Earlier, b82de07 (`match-night`) and d1a6ad4 (`restart-cascade`) showed no cost by the same method; the edit storm was not compared then.
The cascade had about 14,000 violations in one run of 7db105a on 9 busy cores (bug 815); 0.4.0 was not run on those cores.
