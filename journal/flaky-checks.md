# Checks that failed now and then

One such failure refuses a whole change in CI. A model ran the real-process stages on 4 cores of a busy host, under three kinds of noise, each by `SIGSTOP`:

| Noise | What is stopped |
|---|---|
| Pauses | All processes of a test, for 100 to 300 ms, every 4 to 6 s on average |
| Stolen time | All processes, for 10 to 120 ms, 20 to 25% of the time |
| Jitter | A random 15% of the processes, for 20 to 200 ms, about half of the time |

## `overload-busy-cores`

Its 30 relays and 27 clients share two cores, and must be on time 10 s after the busy loops end. The load was chosen for release builds, and CI
began to run the case on a debug build. Without a fault, that build used 1.37 cores, and 1.8 to 1.96 once the check sampled the admin APIs.
A release build used 1.2 and 1.55 to 1.65. So a slightly slower host left the debug build no spare capacity, which the case takes for granted.
The debug build failed 2 of 3 runs, one beside a compiler and one with stolen time. The release build passed 6 of 6, three with stolen time.
`.ci/run` now runs this case on a release build, with the same plan and limits.

## "moq-transport-22 delivers every frame"

It failed in 2 of 320 runs of a 1 s version beside busy loops, with `remote error: code=0` from the exporter. The cause is bug 579, and after the fix of bug 576
it failed the exporter in about 1 run of 10. The test now reads the abort in the ingest gateway's log. Only then may the exporter fail.
A first version accepted only `Stream(Cancel)`, and still failed 3 of 552 runs. The one whose log was kept had `Dropped`.
The present one passed 285 of 285, of which 41 had an abort and still every frame.

## Ports of the bug cases

The gateway scripts found a free ephemeral port and released it. Any socket could take it before the server's start, or during a restart, and so could
another reservation of the same script. That is the likely cause of the upgrade script's timeout at a gateway's start, whose log is lost.
Each port now stays bound, and lies below the ephemeral range.

## What else was run

| Stage | Noise | Failures |
|---|---|---|
| The `mesh` tests | Pauses | 0 in 2 runs of about 290 tests |
| Their gateway tests | Jitter | 2 in 18 runs of about 115 tests |
| The promise check without `overload-busy-cores` | Pauses, and then a CPU load | 0 of 85, twice |
| Five `capacity-*` cases and `overload-common-pause` | Stolen time | 0 of 6. The failures in `promise-defects.md` did not repeat, and their cause is unconfirmed. |
| Bug cases of CI, without `exclusive/` | Pauses | 0 of 179 |
| `e2e/gateway` without the recipes | Pauses | 0 in 2 runs, and in 6 more of `playback.test.js` |
| The page tests | Pauses | 0 in 2 runs, except one test under `script`, which stops itself when its child is stopped. It passed 3 of 3 under a CPU load. |

In one of the two gateway failures, `break_does_not_retract_a_broadcast_that_has_a_backup` got its backup. The relay had switched sources, probably because the jitter
had stopped the main publisher alone. In the other, `sub` exited without a message in `ends_a_silent_rendition_that_the_catalog_has_removed`.
That is undiagnosed; it coincided with the exit of the shell that had started the run. Neither test was changed.

## `capacity-priorities-buffered-tls`, at `7b458668`

It failed once in a whole CI run, with an audio lag of 2.07 s at 3.03 s against a bound of 0.5 s. It had passed in the two runs before. The other stages took a third more CPU time than usual, so the host was probably contended; stolen time was not recorded.
I did not reproduce it: 84 runs of the debug and release builds passed, 68 of them beside busy loops, as did 50 of `7183802b`. The worst stall is usually 1.8 to 2.1 s, and was 2.7 s there.
My guess was the send window's exemption during a shortage of CPU, but that applies only to sessions with a long heartbeat interval. The cause is unknown, and the case is unchanged.
