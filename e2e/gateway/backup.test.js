// The stock player while the main encoder fails. It prints each switch time.

import assert from "node:assert/strict";
import { test } from "node:test";

import { BACKUP, FAULTS, MAIN, startEncoder } from "./encoders.js";
import { startDiamond } from "./mesh.js";
import { openPlayer, waitForPicture } from "./player.js";

/**
 * Runs in the page. Collects in `window.repeats` each video frame that arrives twice. At a catalog update the player
 * subscribes again for a new decoder, so one announcement may serve a frame once to each decoder.
 */
function recordRepeats() {
  Object.assign(window, { receivers: new Map(), repeats: [] });
  let announcement = 0;
  document.querySelector("moq-watch").broadcast.out.catalog.subscribe((catalog) => catalog || announcement++);
  const { decode } = VideoDecoder.prototype;
  VideoDecoder.prototype.decode = function (chunk) {
    const bytes = new Uint8Array(chunk.byteLength);
    chunk.copyTo(bytes);
    const key = `${chunk.timestamp} ${bytes.reduce((hash, byte) => (hash * 31 + byte) | 0, 0)}`;
    const previous = receivers.get(key);
    if (previous && (previous.decoder === this || previous.announcement !== announcement)) repeats.push(key);
    receivers.set(key, { decoder: this, announcement });
    return decode.call(this, chunk);
  };
}

// After 20 frames of the main encoder, the backup can return within the group in which it was left.
const CASES = [
  ["the same", 45],
  ["another", 45],
  ["another", 20],
];

for (const [location, frameCount] of CASES) {
  test(`the player switches to a backup on ${location} relay, and back after ${frameCount} frames`, async (test) => {
    const { ingest, egress } = await startDiamond(test);
    const backupGateway = location === "another" ? egress : ingest;
    startEncoder(test, backupGateway, BACKUP);
    await backupGateway.waitForOutput(/(session established)/);
    let signalMain = startEncoder(test, ingest, MAIN);
    const page = await openPlayer(test, egress.url, "WebTransport");
    await page.getByLabel("Sound").check();
    /** Returns the milliseconds until the picture of encoder `index`, once `frameCount` audio and video frames have followed. */
    const waitForEncoder = async (index) => {
      const time = await waitForPicture(page, index);
      await page.evaluate(() => Object.values(decoded).forEach((frames) => frames.splice(0)));
      await page.waitForFunction((count) => Object.values(decoded).every((frames) => frames.length >= count), frameCount);
      return time;
    };
    await waitForEncoder(MAIN);
    await page.evaluate(recordRepeats);

    // `ALL_FAULTS=1` runs each fault at both locations.
    const faults = FAULTS.filter((_, index) => process.env.ALL_FAULTS || index % 2 === Number(location === "another"));
    for (const [program, signal] of faults) {
      signalMain(program, signal);
      test.diagnostic(`${signal} of ${program}: backup on screen after ${(await waitForEncoder(BACKUP)).toFixed(0)} ms`);
      if (signal === "SIGSTOP") {
        signalMain(program, "SIGCONT");
      } else {
        // A new encoder of the test pattern produces the same bytes and timestamps as the old one.
        await page.evaluate(() => receivers.clear());
        signalMain = startEncoder(test, ingest, MAIN);
      }
      await waitForEncoder(MAIN);
      assert.deepEqual(await page.evaluate(() => repeats), []);
    }
  });
}
