// Benchmark: click-to-picture time through trackmesh and through moq-relay, three relays each.

import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { spawnMoq, startDiamond, startMoqRelay } from "./mesh.js";
import { CAMERA_COLOURS, EXAMPLE_DIRECTORY, openPlayer, selectCamera } from "./player.js";

const CLICK_COUNT = 60;

test("click-to-picture time", async (test) => {
  const { ingest, egress } = await startDiamond(test);
  const venueUrl = await startMoqRelay(test);
  const systems = [
    { name: "trackmesh", ingestUrl: ingest.url, egressUrl: egress.url },
    { name: "moq-relay", ingestUrl: venueUrl, egressUrl: await startMoqRelay(test, await startMoqRelay(test, venueUrl)) },
  ];
  for (const system of systems) {
    for (const [index, [COLOUR]] of CAMERA_COLOURS.entries()) {
      const env = { CAMERA: join(EXAMPLE_DIRECTORY, "camera.sh"), COLOUR };
      spawnMoq(test, system.ingestUrl, `league/match-17/cam-${index + 1}.hang`, ["import", "ts"], '< <("$CAMERA" "$COLOUR")', env);
    }
    system.page = await openPlayer(test, system.egressUrl, "WebTransport");
    system.times = [];
    await selectCamera(system.page, 0);
  }
  await sleep(3000);
  for (let click = 1; click <= CLICK_COUNT; click++) {
    for (const { page, times } of systems) {
      // The random delay spreads the clicks over the 1 s group.
      await sleep(200 + 500 * Math.random());
      times.push(await selectCamera(page, click % CAMERA_COLOURS.length));
    }
  }
  for (const { name, times } of systems) {
    times.sort((first, second) => first - second);
    const [p50, p90, max] = [0.5, 0.9, 1].map((quantile) => times[Math.ceil(quantile * times.length) - 1].toFixed(0));
    console.log(`${name}: ${times.length} clicks, p50 ${p50} ms, p90 ${p90} ms, max ${max} ms`);
  }
});
