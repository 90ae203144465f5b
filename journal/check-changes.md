# Changes to checks since e462f3f

Model-reviewed up to 3aaedd4, by a model that wrote none of the changes. It read the diffs and ran no test.

| Change | Verdict | Reason |
|---|---|---|
| Oracle: a skip that is not final (58e774b) | Correction with a narrow loosening | An end behind a break of one retention cannot be observed. But the replacement check, `check_stopped_epoch`, runs only if the path has no live epoch and no other active one. |
| Oracle: frozen track | Correction | Only scripts freeze one track, and they assert the selected sources. |
| Oracle: CPU-limited links | Loosening, in `cpu_overload` only | `has_host` marks a link as slow even while its host has spare CPU. It should require a shortage. The test's own bound is 5% of the baseline's frames. |
| `partial-listing-506658` | Known failure | It moved from `tests/saved` to `failing-scenarios`, so the tests no longer run it. |
| Replay checker: a publisher's move (27b5252) | Correction with a loosening | P6 excludes path changes. But any publisher's move excuses any number of bytes at every relay, once the trace has had any limit. It should name the publisher and the affected relays. |
| Settling time, 3 s to 5 s | Permitted loosening | The target changed. Scheduling, priorities and the cut hub keep their bounds. |
| Promise check: `NeedlessDetour` | Stricter | A new rule. It passes if the link has no samples. |
| `load_clients` | Stricter | Five bounds are restored, and every former case remains. |
| `load_routing`, `load_stability`, `memory`, `seeds` | As strict | Existing expectations stay. The four regression seeds are saved scenarios. |
| `extensions` | Correction | The scripted peer now sends heartbeats. The expected delays are the same. |
| `tokens` | Correction | A missing `aud` must be refused if an audience is set. Both cases are asserted. |
| `wire` | As strict, with one omission | Bytes are still exact, but the 9-byte `SeqnoRequest` of e462f3f has lost its fixture. |
| `scripted_peers`, 1 s to 2 s | Correction | A starting relay sends `SYNCED` after 1.5 s. Endless output still fails the idle bounds. |

## `e2e/gateway/playback.test.js`

Comparing undecoded frames is a correction. The other edits are loosenings: damaged frames from 0 to 2, observation from
120 frames to 60, the drain timeout from 4 s to 10 s (the shipped value), `--max-age` from 2 s to 5 s, less concurrency,
repeated audio frames in a drain, and the earliest switch from frame 150 to 100.

| Expected result | Verdict | Reason |
|---|---|---|
| A restart repeats no frame | Partly met | Repeats fail the test, but it restarts in the second group, at 3.3 s instead of 14 s. [Contended cores](gateway-restarts.md) still gave a wrong result in 1 of 24 runs. |
| The backup plays within about a second of a lost track | Timed only in the simulator | `continuous_tracks` allows 700 ms plus propagation. The playback test checks only that the switch occurs. |
| Playback continues in a drain, as on moq-relay | Partly met | 10 of 36 runs skipped audio, against 0 of 12 on moq-relay. Under contention most drains skipped more or ended the exporter. The test accepts any number of single audio repeats, and of skips of up to 20 frames, including video. The uncontended runs support one repeat, 4 audio frames and no video frame. |
