// Benchmark: how soon the reference player follows a link that falls to 1.5 Mbit/s, and that recovers.

import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { encodeLadder, openReferencePlayer, readPicture, startCamera, startRegions } from "./regions.js";

const CYCLE_COUNT = Number(process.env.CYCLE_COUNT ?? 3);
const [SAMPLE_INTERVAL_MS, MIN_FRAME_RATE] = [250, 28];
const recording = await encodeLadder("red", 32, 720);

for (const transport of ["WebTransport", "WebSocket"]) {
  test(`rendition changes on ${transport}`, async (test) => {
    const { ingest, egress } = await startRegions(test);
    startCamera(test, ingest.url, 0, recording);
    const { page, errors } = await openReferencePlayer(test, { gateway: egress.link.url }, transport);
    await page.getByRole("button", { name: "Sound" }).click();
    /** Returns when the picture first had `isExpected` at its full rate, and the frame rates from then on. */
    const measurePhase = async (bitsPerSecond, durationMs, isExpected) => {
      const [start, samples] = [Date.now(), []];
      egress.link.downlink.bitsPerSecond = bitsPerSecond;
      while (Date.now() < start + durationMs) samples.push(await sleep(SAMPLE_INTERVAL_MS).then(() => readPicture(page)));
      if (process.env.VERBOSE) console.log(samples.map(({ height, frameRate }) => `${height}:${frameRate}`).join(" "), errors);
      const later = samples.slice(samples.findIndex(({ height, frameRate }) => isExpected(height) && frameRate >= MIN_FRAME_RATE));
      const rates = later.map(({ frameRate }) => frameRate);
      const mean = rates.reduce((sum, rate) => sum + rate) / rates.length;
      const time = isExpected(later[0].height) ? `after ${((later[0].time - start) / 1000).toFixed(1)} s` : "never";
      return `${later[0].height}p ${time}, then ${mean.toFixed(1)} frames/s (least ${Math.min(...rates)})`;
    };
    await measurePhase(20e6, 8000, (height) => height === 720);
    for (let cycle = 0; cycle < CYCLE_COUNT; cycle++) {
      const down = await measurePhase(1.5e6, 20_000 + 4000 * Math.random(), (height) => height < 720);
      console.log(`${transport}: down to ${down}; up to ${await measurePhase(20e6, 20_000, (height) => height === 720)}`);
    }
  });
}
