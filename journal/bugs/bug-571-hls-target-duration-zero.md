# 571: the player of the HLS recipe with a backup could stop at once

- **Found by:** CI, in `e2e/gateway/recipes.test.js`.
- **Symptom:** The player wrote 5 frames, reloaded the playlist without a pause, and exited with 0.
- **Cause:** The recipe started both encoders and the export together. If the backup connected first, the switch to the main encoder ended the first export. After 0.5 s or less, ffmpeg rounds that one segment to `#EXT-X-TARGETDURATION:0`. Its player reloads at half that interval, and gives up after 1,000 reloads. The gateway's switch was correct.
- **Fix:** The recipe starts the export 4 s after the encoders, and the manual says why. With the main encoder delayed by 0.35 to 0.7 s, 4 of 8 runs had a target duration of 0 before, and 0 of 8 after. The test is unchanged.
- **Cost:** The playlist appears 4 s later.
- **Test:** `e2e/gateway/recipes.test.js` runs the recipe. It does not force the order of the encoders.
- **Remains:** A real switch in the first 0.5 s of the first export has the same effect. ffmpeg has no option for a minimum target duration.
