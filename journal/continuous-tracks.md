# An encoder that loses one track

## Problem

A source stalled only when all its tracks were silent. With `ffmpeg | moq import ts` and a file whose video, or audio, ends
after 6 s, the exporter never reached the backup in 30 s. My first test passed on the old code: by default ffmpeg's muxer
withholds every stream for 10 s when one stops, which is an ordinary stall. The test now sets `-max_interleave_delta`.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Treat every fast track as media | A game clock ticks fast and then stops. A publisher of many cameras would lose all for one. |
| Stall only the silent track | A MoQ viewer needs all tracks from one encoder, and the backup's others stay held. |
| Declare a frame interval | Arrivals follow fragments and packets, not the catalog's frame rate. The interval has to be measured anyway. |
| The publisher stalls itself, with no wire change | If two encoders lose a common audio feed, both are stalled, and a later freeze of the main one never fails over. |
| Declare a flag; the origin measures each track, and stalls the source only beside a running backup | Chosen. The least source never stalls for one track. |

The backup probes stay, because undeclared tracks still need them.

## Results

| Measurement | Time to the backup |
|---|---|
| Simulator, 12 cases, links of up to 40 ms | At most 572 ms |
| Web player, one MPEG-TS PID dropped, debug build, 3 runs each | Video 463 to 499 ms, audio 456 to 515 ms. The main encoder was back 2.0 to 2.8 s after the repair. |

## Limits

A held route hides whether the backup is healthy. A main encoder with a lost track therefore yields to a backup that has
lost one too. Beside a silent backup it alternates between stalled and live, which retries the backup and switches no viewer.
