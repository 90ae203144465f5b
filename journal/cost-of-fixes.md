# What the fixes of 0.5.0 cost together

`trackmesh bench generate KIND --seed 1`, then `bench replay`, on release builds and an otherwise idle virtual machine with 32 cores (AMD EPYC).
0.4.0 (7232cd8) and 8fb2592 ran alternately, three times each. Each column has the three runs in order. No run had a gap or a violation.

| Trace | Build | Relay CPU (s) | Black screen p50 (ms) | Black screen p99 (ms) | Delivery p99 (ms) |
|---|---|---|---|---|---|
| `match-night` | 7232cd8 | 72.2, 74.4, 74.7 | 3.3, 3.2, 3.5 | 11.0, 10.8, 10.2 | 21.5, 21.0, 22.0 |
| | 8fb2592 | 71.4, 77.3, 82.0 | 3.3, 3.5, 3.7 | 11.0, 12.0, 12.3 | 22.0, 22.5, 22.0 |
| `edit-storm` | 7232cd8 | 26.0, 27.4, 28.5 | 7.6, 7.9, 8.2 | 96, 96, 96 | 38, 48, 54 |
| | 8fb2592 | 29.8, 34.4, 38.2 | 9.2, 11.0, 12.8 | 96, 96, 96 | 48, 61, 74 |
| `restart-cascade` | 7232cd8 | 367, 347, 363 | 4.5, 2.8, 3.3 | 51, 24, 38 | 76, 26, 46 |
| | 8fb2592 | 339, 341, 329 | 3.6, 3.8, 13.1 | 66, 287, 1,114 | 270, 250, 1,016 |

In the edit storm, the medians rose by 26% for relay CPU, 3.1 ms for a join and 13 ms for delivery; in the match night, by 4% for relay CPU. Which fix costs that was not measured.
The cascade's 99th percentiles were worse in every run. The host was shared, and its cores waited for 82, 23 and 54 s in the runs of 7232cd8, but for 133, 133 and 263 s in the others.
So these runs do not separate the fixes' cost from the host's. At a7f40b4, the same method gave 15% and 2.6 ms in the edit storm, and no cost in the other two traces.
These traces have no backup source and no gateway, and do not measure the publisher's larger cache or its later exit.

Earlier, b82de07 (`match-night`) and d1a6ad4 (`restart-cascade`) showed no cost by the same method; the edit storm was not compared then.
The cascade had about 14,000 violations in one run of 7db105a on 9 busy cores (bug 815); 0.4.0 was not run on those cores.
