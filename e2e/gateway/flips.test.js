// Camera flips in the stock web player, with real video and audio, across two regions and a limited link.

import assert from "node:assert/strict";
import { test } from "node:test";

import { waitUntil } from "../harness.js";
import { FILE_ORIGIN_FLAG } from "./mesh.js";
import { CAMERA_COLOURS, openPlayer, selectCamera } from "./player.js";
import { encodeLadder, startCamera, startRegions } from "./regions.js";

const recordings = await Promise.all(CAMERA_COLOURS.slice(0, 2).map(([colour]) => encodeLadder(colour, 8, 360)));

/** Returns the regions, and a page that plays the first of two cameras of 2.5 Mbit/s with sound. */
async function startMatch(test, transport, flags, bitsPerSecond) {
  const regions = await startRegions(test, [FILE_ORIGIN_FLAG, ...flags]);
  recordings.forEach((recording, index) => startCamera(test, regions.ingest.url, index, recording, "-map 0:v:0 -map 0:a"));
  regions.egress.link.downlink.bitsPerSecond = bitsPerSecond;
  const page = await openPlayer(test, regions.egress.link.url, transport);
  await page.getByLabel("Sound").check();
  await selectCamera(page, 0);
  await page.waitForFunction(() => decoded.AudioDecoder.length > 0);
  return { ...regions, page };
}

const requestAdmin = (gateway, path) => fetch(`http://${gateway.adminAddress}${path}`);
const listSessions = async (gateway) => (await requestAdmin(gateway, "/v1/viewers?viewer=127.0.0.1")).json();

/** Returns for how long the gateway has waited for the mesh, for the catalog and the video of the second camera. */
async function readMeshWaits(gateway) {
  const subscriptions = (await listSessions(gateway)).flatMap((session) => session.subscriptions);
  return [/catalog/, /avc3/].map((name) => subscriptions.find(({ broadcast, track }) => broadcast.includes("cam-2") && name.test(track)).mesh_ms);
}

// A track that is requested from the other region cannot arrive within one round trip, which is long here.
const ROUND_TRIP_MS = 600;

for (const [flags, expectedWaits] of [
  [[], [true, false]],
  [["--prefetch-siblings"], [false, false]],
]) {
  test(`a flip waits for ${flags.length > 0 ? "no round trip with prefetch" : "one round trip"} between the regions`, async (test) => {
    const { page, trunk, egress } = await startMatch(test, "WebTransport", flags, 10e6);
    const readPrefetchRate = async () => Number(/^\S+prefetch_bytes_per_second (\S+)/m.exec(await (await requestAdmin(egress, "/metrics")).text())[1]);
    if (flags.length > 0) await waitUntil("the sibling is prefetched", async () => (await readPrefetchRate()) > 0);
    await page.waitForFunction(() => decoded.VideoDecoder.length > 60);
    trunk.downlink.delayMs = trunk.uplink.delayMs = ROUND_TRIP_MS / 2;

    await selectCamera(page, 1);

    const waits = await readMeshWaits(egress);
    assert.deepEqual(waits.map((waitMs) => waitMs >= ROUND_TRIP_MS - 10), expectedWaits, `waits of ${waits} ms`);
  });
}

// The player's QMux library loses connection credit for the data that crosses each unsubscription.
test("a WebSocket session outlasts many flips on a full link", async (test) => {
  const { page, egress } = await startMatch(test, "WebSocket", [], 4e6);
  for (let click = 1; click <= 12; click++) await selectCamera(page, click % 2);
  assert.equal((await listSessions(egress)).length, 1);
});
