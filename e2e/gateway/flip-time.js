// Benchmark: click-to-picture time of the stock web player across two regions, and what each way costs the link between them.
// BASELINE_GATEWAY names another `trackmesh-gateway` to compare. The player settles on 360p, so STREAMS="-map 0:v:0 -map 0:a" offers only 720p.

import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { spawnProcess } from "../harness.js";
import { startLink } from "./link.js";
import { FILE_ORIGIN_FLAG, spawnMoqRelay } from "./mesh.js";
import { CAMERA_COLOURS, openPlayer, selectCamera } from "./player.js";
import { REGION_ROUND_TRIP_MS, VIEWER_ROUND_TRIP_MS, encodeLadder, startCamera, startRegions } from "./regions.js";

const CLICK_COUNT = Number(process.env.CLICK_COUNT ?? 20);
/** A gateway has released the previous camera by then, so each flip is cold. */
const MIN_CLICK_INTERVAL_MS = 1600;
const recordings = await Promise.all(CAMERA_COLOURS.map(([colour]) => encodeLadder(colour, 32, 720)));

async function startTrackmesh(test, flags) {
  const { ingest, egress, trunk, edge } = await startRegions(test, [FILE_ORIGIN_FLAG, ...flags]);
  egress.link.downlink.bitsPerSecond = Infinity;
  return { ingestUrl: ingest.url, viewerUrl: egress.link.url, trunk, edge };
}

const systems = {
  cold: (test) => startTrackmesh(test, []),
  prefetch: (test) => startTrackmesh(test, ["--prefetch-siblings"]),
  "moq-relay": async (test) => {
    const venue = await spawnMoqRelay(test, []);
    const trunk = await startLink(test, venue.address, REGION_ROUND_TRIP_MS);
    const edge = await spawnMoqRelay(test, [`--cluster-connect=${trunk.url}`]);
    return { ingestUrl: venue.url, viewerUrl: (await startLink(test, edge.address, VIEWER_ROUND_TRIP_MS)).url, trunk };
  },
};
if (process.env.BASELINE_GATEWAY) {
  systems.baseline = async (test) => {
    const system = await startTrackmesh(test, []);
    const gateway = spawnProcess(test, process.env.BASELINE_GATEWAY, [`--relay=${system.edge.address}`, "--listen=127.0.0.1:0", FILE_ORIGIN_FLAG]);
    const link = await startLink(test, await gateway.waitForOutput(/listening address=(\S+)\s/), VIEWER_ROUND_TRIP_MS);
    return { ...system, viewerUrl: link.url };
  };
}

for (let round = 1; round <= Number(process.env.ROUND_COUNT ?? 3); round++) {
  for (const [name, startSystem] of Object.entries(systems)) {
    test(`${name}, round ${round}`, async (test) => {
      const { ingestUrl, viewerUrl, trunk } = await startSystem(test);
      recordings.forEach((recording, index) => startCamera(test, ingestUrl, index, recording, process.env.STREAMS));
      await sleep(3000);
      const page = await openPlayer(test, viewerUrl, "WebTransport");
      await selectCamera(page, 0);
      await sleep(3000);
      const measureRate = async (action) => {
        const [start, byteCount] = [performance.now(), trunk.downlink.byteCount];
        await action();
        return ((0.008 * (trunk.downlink.byteCount - byteCount)) / (performance.now() - start)).toFixed(1);
      };
      const [steadyRate, times] = [await measureRate(() => sleep(3000)), []];
      const flipRate = await measureRate(async () => {
        for (let click = 1; click <= CLICK_COUNT; click++) {
          // The random delay spreads the clicks over the 1 s group.
          await sleep(MIN_CLICK_INTERVAL_MS + 1000 * Math.random());
          times.push(await selectCamera(page, click % CAMERA_COLOURS.length));
        }
      });
      times.sort((first, second) => first - second);
      const [p50, p90, max] = [0.5, 0.9, 1].map((quantile) => times[Math.ceil(quantile * times.length) - 1].toFixed(0));
      console.log(`${name}: p50 ${p50} ms, p90 ${p90} ms, max ${max} ms; between regions ${steadyRate} Mbit/s, and ${flipRate} while flipping`);
    });
  }
}
