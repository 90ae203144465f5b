# Changes to checks since e462f3f

Model-reviewed up to 3aaedd4, and from 38f7f8a to b64ff31, by models that wrote none of the changes. They read the diffs of existing
checks, and did not run them. New test files were not reviewed, nor were the reviewer's own additions to `two_origins`.

## Loosenings that remain

| Change | What is accepted |
|---|---|
| Settling time, 3 s to 5 s | Permitted, because the target changed. Scheduling, priorities and the cut hub keep their bounds. |
| Oracle: CPU-limited links | `has_host` marks a link as slow even while its host has spare CPU. It should require a shortage. |
| Oracle: `max_lag` (951356f) | A correction that widens an excuse. A subscriber that was `max_lag` behind has asked to skip, and a skip of later groups is still refused. But one late frame excuses an `overload` gap of any group written before its arrival, even on a link that has since recovered. |
| Replay checker: a publisher's move (27b5252) | Any publisher's move excuses any number of bytes at every relay, once the trace has had any limit. |
| Gateway tests: `moq` has no WebSocket fallback (5dc0db7) | The recipes run in another configuration than the documented one. On a loaded host the default falls back, and `moq` can then exit without ending its tracks. The browser tests still use WebSocket. |
| Playback: limits and workload | 2 damaged frames instead of 0, observation for 60 frames instead of 120, a drain timeout of 10 s (the shipped value) instead of 4 s, `--max-age` of 5 s instead of 2 s, less concurrency, and a switch from frame 100 instead of 150. |
| Playback: timing | A restart comes at 3.3 s instead of 14 s. The switch to a backup is timed only in the simulator (`continuous_tracks`). |

## Loosenings that are undone

| Former loosening | Now |
|---|---|
| `check_stopped_epoch` ran only without a live or another active epoch (58e774b) | It runs for every stopped epoch, and a test of the oracle shows that (5a20a08). |
| `partial-listing-506658` had left `tests/saved` | It is back, unchanged. |
| `wire` had no fixture of the 9-byte `SeqnoRequest` | Its decoding is tested (dfae197). |
| A drain could repeat audio frames, and skip up to 20 frames | No discontinuity is accepted (5dc0db7). |

## Other changes

| Change | Verdict | Reason |
|---|---|---|
| Oracle: frozen track | Correction | Only scripts freeze one track, and they assert the selected sources. |
| Promise check: `NeedlessDetour` | Stricter | A new rule. It passes if the link has no samples. |
| `load_clients` | Stricter | Five bounds are restored, and every former case remains. |
| `load_routing`, `load_stability`, `memory`, `seeds` | As strict | Existing expectations stay. The four regression seeds are saved scenarios. |
| `extensions` | Correction | The scripted peer now sends heartbeats. The expected delays are the same. |
| `tokens` | Correction | A missing `aud` must be refused if an audience is set. Both cases are asserted. |
| `scripted_peers`, 1 s to 2 s | Correction | A starting relay sends `SYNCED` after 1.5 s. Endless output still fails the idle bounds. |
| Oracle: epochs at a common origin (b37e58c) | Stricter | It adds a condition to an excuse. |
| Saved scenarios 501447, 538810, 612923, 625630, 636691 | Stricter | They moved unchanged from the known failures. |
| `load_stability`, recovery from 15 s to 7 s | Stricter | The workload is the same. |
| `load_star`, `load_recovery`, `prefix_gaps` | As strict | Fixtures moved, and every case and bound remains. A new test allows up to 64 s of loss beside a recovered path that answers no probe. That is the product's backoff, not a limit of P1. |
| `cpu_monitor`: the test of late timers is deleted (fb6ae43) | Correction | Its rule left the monitor. `client_moves` still tests that pauses cause no move, and now also that they block none. |
| `wire`: `OriginReset` and `Overdue` have new fields | As strict | Bytes are exact, and e462f3f has neither message. |
| Recipes: the HLS player probes for 2 s instead of 0.5 s | Correction | Video may start one group before audio. The frame counts stay, and there is one more switch. |
| Gateway: free ports, QUIC load balancer, copied recordings, undecoded frames | Correction | They change no expectation. |
| Gateway: `overlap`, restart on moq-transport-14 | Stricter | Each former kind of group remains, and there are more cases. |
| `cpu_overload`: minimum frame counts (53f98d3) | Stricter | The comparison with the baseline stays. The counts depend on a new model cost of 0.4 µs for each track in `OVERDUE`, against 3 µs for a route in `UNPARK`. |
