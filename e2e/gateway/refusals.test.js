// What a browser does when the gateway refuses or closes its session.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";

import { TRACKMESH, createDirectory, startRelay, waitUntil } from "../harness.js";
import { MAIN, startEncoder } from "./encoders.js";
import { FILE_ORIGIN_FLAG, startGateway } from "./mesh.js";
import { openPlayer } from "./player.js";

const REFUSAL_COUNT = 3;

/** Opens the player on WebTransport, and returns its page once the gateway has logged `reason` several times. */
async function waitForRefusals(test, gateway, query, reason) {
  const page = await openPlayer(test, encodeURIComponent(gateway.url + query), "WebTransport");
  let hasCrashed = false;
  page.on("crash", () => (hasCrashed = true));
  const countRefusals = () => gateway.getOutput().split(reason).length - 1;
  await waitUntil(`the player is refused ${REFUSAL_COUNT} times`, () => hasCrashed || countRefusals() >= REFUSAL_COUNT);
  assert(!hasCrashed, "the tab has crashed");
  return page;
}

test("the web player survives the refusals of a full gateway, and plays once that has room", async (test) => {
  const relay = await startRelay(test, "relay");
  startEncoder(test, await startGateway(test, relay), MAIN);
  const gateway = await startGateway(test, relay, ["--listen=127.0.0.1:0", FILE_ORIGIN_FLAG, "--max-sessions=1"]);
  const firstPage = await openPlayer(test, gateway.url, "WebSocket");
  await gateway.waitForOutput(/(session established)/);

  const page = await waitForRefusals(test, gateway, "", "too_many_sessions");

  await firstPage.close();
  await page.waitForFunction(() => decoded.VideoDecoder.length >= 10);
});

test("the web player survives the expiry of its token", async (test) => {
  const cwd = createDirectory();
  const runCommand = (command) => execFileSync(TRACKMESH, command.split(" "), { cwd, encoding: "utf8" }).trim();
  runCommand("token keygen");
  const flags = ["--listen=127.0.0.1:0", `--token-key=${join(cwd, "token.pub")}`];
  const gateway = await startGateway(test, await startRelay(test, "relay"), flags);

  await waitForRefusals(test, gateway, `?jwt=${runCommand("token issue --subscribe / --lifetime 5s")}`, "token_expired");
});
