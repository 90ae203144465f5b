// The camera example as a user runs it, and the pages that a gateway admits.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { TRACKMESH, openPage, spawnProcess, startRelay } from "../harness.js";
import { findFreePort, installProgram, startGateway } from "./mesh.js";
import { EXAMPLE_DIRECTORY, openPlayer, selectCamera } from "./player.js";

const FRAME_INTERVAL_US = 1e6 / 30;

installProgram("moq");

for (const transport of ["WebTransport", "WebSocket"]) {
  test(`the web player flips cameras and plays through a transit kill on ${transport}`, async (test) => {
    const env = { ...process.env, TRACKMESH_BINARY: TRACKMESH, BASE_PORT: await findFreePort(6) };
    const example = spawnProcess(test, join(EXAMPLE_DIRECTORY, "run.sh"), [], { env });
    const page = await openPlayer(test, await example.waitForOutput(/gateway=(\S+)\s/), transport);
    // The element can overwrite a new latency with the previous one, so it is set until it has taken effect.
    const setLatency = (ms) =>
      page.waitForFunction((ms) => {
        const player = document.querySelector("moq-watch");
        if (player.latency === ms && player.sync.out.jitter.peek() === ms) return true;
        player.latency = ms;
      }, ms);
    // With its real-time default, the player itself would skip frames on a loaded machine.
    await setLatency(1000);
    await page.getByLabel("Sound").check();
    for (const index of [0, 1, 2, 3, 0]) await selectCamera(page, index);
    // The player also discards its backlog when Chromium has had no core for that long.
    await setLatency(5000);

    /** Waits for `frameCount` more video frames and audio frames, and returns the video timestamps. */
    const takeDecodedFrames = async (frameCount) => {
      await page.waitForFunction((count) => Object.values(decoded).every((frames) => frames.length >= count), frameCount);
      return page.evaluate(() => decoded.AudioDecoder.splice(0) && decoded.VideoDecoder.splice(0));
    };
    await takeDecodedFrames(0);
    const lastTimestamp = Math.max(...(await takeDecodedFrames(90)));
    process.kill(Number(await example.waitForOutput(/kill -KILL (\d+)\s/)), "SIGKILL");
    const frameNumbers = (await takeDecodedFrames(120)).map((time) => Math.round((time - lastTimestamp) / FRAME_INTERVAL_US));
    // The player decodes frames again when a catalog update makes it subscribe anew.
    const expectedNumbers = Array.from({ length: Math.max(...frameNumbers, 30) }, (_, index) => index + 1);
    assert.deepEqual(expectedNumbers.filter((number) => !frameNumbers.includes(number)), [], "undecoded frames");
    if (process.env.SCREENSHOT) await page.screenshot({ path: process.env.SCREENSHOT });
    await selectCamera(page, 2);
  });
}

test("a page connects only from an allowed origin", async (test) => {
  const relay = await startRelay(test, "relay");
  const site = (await startGateway(test, relay)).url;
  const { page } = await openPage(test, "about:blank");
  /** Runs in the page. Returns whether WebSocket and WebTransport connect. */
  const connect = async ([address, fingerprint]) => {
    const socket = new WebSocket(`ws://${address}/`, "webtransport");
    const isOpen = new Promise((resolve) => (socket.onopen = socket.onerror = (event) => resolve(event.type === "open")));
    const serverCertificateHashes = [{ algorithm: "sha-256", value: new Uint8Array(fingerprint) }];
    const transport = new WebTransport(`https://${address}/`, { serverCertificateHashes });
    return Promise.all([isOpen, transport.ready.then(() => true, () => false)]);
  };
  const [localPage, opaquePage] = [`${site}certificate.sha256`, `file://${EXAMPLE_DIRECTORY}/`];
  for (const [pageUrl, flags, isAllowed] of [
    [opaquePage, [], false],
    [localPage, [], true],
    [localPage, ["--token=secret"], false],
    [localPage, ["--token=secret", `--allow-origin=${new URL(site).origin}`], true],
    [localPage, ["--allow-origin=https://watch.example.net"], false],
  ]) {
    const { address, url } = await startGateway(test, relay, ["--listen=127.0.0.1:0", ...flags]);
    const fingerprint = Buffer.from(await (await fetch(`${url}certificate.sha256`)).text(), "hex");
    await page.goto(pageUrl);
    assert.deepEqual(await page.evaluate(connect, [address, [...fingerprint]]), [isAllowed, isAllowed], `${pageUrl} ${flags}`);
  }
});
