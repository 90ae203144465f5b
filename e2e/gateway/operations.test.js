// A restart under the stock clients, and the deployment files.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { REPOSITORY, TRACKMESH, startRelay, waitUntil } from "../harness.js";
import { MAIN, startEncoder } from "./encoders.js";
import { FILE_ORIGIN_FLAG, findFreePort, startGateway } from "./mesh.js";
import { openPlayer } from "./player.js";

test("the encoder and the player return after a restart", async (test) => {
  const flags = [`--listen=127.0.0.1:${await findFreePort()}`, FILE_ORIGIN_FLAG];
  const gateway = await startGateway(test, await startRelay(test, "relay"), flags);
  startEncoder(test, gateway, MAIN);
  const page = await openPlayer(test, gateway.url, "WebTransport");
  await page.waitForFunction(() => decoded.VideoDecoder.length >= 90);

  const startTime = performance.now();
  gateway.child.kill("SIGTERM");
  assert.deepEqual(await gateway.exit, [0, null]);
  const successor = await startGateway(test, gateway.relay, flags);
  await page.evaluate(() => decoded.VideoDecoder.splice(0));

  await waitUntil("both clients are back", () => successor.getOutput().match(/session established/g)?.length >= 2);
  test.diagnostic(`both clients are back after ${(performance.now() - startTime).toFixed(0)} ms`);
  await page.waitForFunction(() => decoded.VideoDecoder.length >= 10);
});

test("the gateway has each variable that the deployment file names", () => {
  const help = execFileSync(TRACKMESH, ["gateway", "--help"], { encoding: "utf8" });
  const settings = readFileSync(join(REPOSITORY, "deploy/gateway.env"), "utf8");

  for (const name of settings.match(/^\w+(?==)/gm)) assert.match(help, new RegExp(`env: ${name}[=\\]]`));
});
