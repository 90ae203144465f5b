# 562: the HLS recipe could play no audio

- **Found by:** a model fixer, in one run of `e2e/gateway/run.sh` beside a compilation on three cores.
- **Symptom:** `master.m3u8` listed only the video, so the output had no audio, and the test of the recipe timed out. The encoder had both tracks in its first catalog.
- **Cause:** By reading moq-hls 0.5.19: the first request starts the export, and is answered once any rendition has a segment. Another task gives the first segment to one rendition after the other, and the playlist omits those that have none yet.
- **Fix:** The recipe makes that first request with `ffprobe`. That avoids the race and does not remove it. It is between two tasks of `moq export hls`, after the gateway has delivered the segment record that both renditions need.
- **Cost:** The recipe's player starts after the probe.
- **Test:** `e2e/gateway/recipes.test.js` runs the recipe. `e2e/cases/run.sh 562` sends eight first requests to each new export of 24 audio renditions, and is expected to fail: in 4 of 5 runs a playlist had from 0 to 22 of them. A request 1 s later had all.
