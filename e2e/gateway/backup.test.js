// The stock player while the main encoder fails. It prints each switch time.

import assert from "node:assert/strict";
import { test } from "node:test";

import { BACKUP, FAULTS, MAIN, startEncoder } from "./encoders.js";
import { startDiamond } from "./mesh.js";
import { openPlayer, waitForPicture } from "./player.js";

/** Runs in the page. Records the timestamp and a hash of every encoded video frame in `window.chunks`. */
function recordChunks() {
  window.chunks = [];
  const { decode } = VideoDecoder.prototype;
  VideoDecoder.prototype.decode = function (chunk) {
    const bytes = new Uint8Array(chunk.byteLength);
    chunk.copyTo(bytes);
    chunks.push(`${chunk.timestamp} ${bytes.reduce((hash, byte) => (hash * 31 + byte) | 0, 0)}`);
    return decode.call(this, chunk);
  };
}

for (const location of ["the same", "another"]) {
  test(`the player switches to a backup on ${location} relay, and back`, async (test) => {
    const { ingest, egress } = await startDiamond(test);
    const backupGateway = location === "another" ? egress : ingest;
    startEncoder(test, backupGateway, BACKUP);
    await backupGateway.waitForOutput(/(session established)/);
    let signalMain = startEncoder(test, ingest, MAIN);
    const page = await openPlayer(test, egress.url, "WebTransport");
    await page.getByLabel("Sound").check();
    /** Returns the milliseconds until the picture of encoder `index`, once more video and audio have followed. */
    const waitForEncoder = async (index) => {
      const time = await waitForPicture(page, index);
      await page.evaluate(() => Object.values(decoded).forEach((frames) => frames.splice(0)));
      await page.waitForFunction(() => Object.values(decoded).every((frames) => frames.length >= 20));
      return time;
    };
    await waitForEncoder(MAIN);
    await page.evaluate(recordChunks);

    // `ALL_FAULTS=1` runs each fault at both locations.
    const faults = FAULTS.filter((_, index) => process.env.ALL_FAULTS || index % 2 === Number(location === "another"));
    for (const [program, signal] of faults) {
      const mainChunks = new Set(await page.evaluate(() => chunks.splice(0)));
      signalMain(program, signal);
      test.diagnostic(`${signal} of ${program}: backup on screen after ${(await waitForEncoder(BACKUP)).toFixed(0)} ms`);
      if (signal === "SIGSTOP") signalMain(program, "SIGCONT");
      else signalMain = startEncoder(test, ingest, MAIN);
      await waitForEncoder(MAIN);
      assert.deepEqual((await page.evaluate(() => chunks)).filter((chunk) => mainChunks.has(chunk)), [], "repeated frames");
    }
  });
}
