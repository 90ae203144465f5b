// The reference player with real video and audio, across two regions and a limited link.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

import { TRACKMESH, createDirectory, waitUntil } from "../harness.js";
import { listChecksums } from "./ffmpeg.js";
import { MATCH, VIEWER_BITS_PER_SECOND, encodeLadder, openReferencePlayer, readPicture, startCamera, startRegions, startViewerGateway } from "./regions.js";

/** The renditions have the rates of 720p, 360p and 180p, and a quarter of their pixels. */
const HEIGHT = 360;
const REWIND_MS = 4000;
const PHONE = { viewport: { width: 360, height: 740 }, isMobile: true };
const [red, blue] = await Promise.all(["red", "blue"].map((colour) => encodeLadder(colour, 32, HEIGHT)));

const runTrackmesh = (...commandArguments) => promisify(execFile)(TRACKMESH, commandArguments);
const clickButton = (page, name) => page.getByRole("button", { name, exact: true }).click();

/** Waits until `isExpected(picture)`, and returns that picture. */
function waitForPicture(page, description, isExpected) {
  return waitUntil(description, () => readPicture(page).then((picture) => picture.frameRate > 0 && isExpected(picture) && picture));
}

/** Waits until the borders of the canvases of `selector` are `colours`, each "red" or "blue". */
function waitForColours(page, selector, colours) {
  const readColours = (canvases) =>
    canvases.map((canvas) => {
      const [red, , blue] = canvas.getContext("2d").getImageData(2, 2, 1, 1).data;
      return (red > 200 && blue < 50 && "red") || (blue > 200 && red < 50 && "blue");
    });
  return waitUntil(`${selector} shows ${colours}`, async () => `${await page.locator(selector).evaluateAll(readColours)}` === `${colours}`);
}

async function checkRenditions(test, { edge }, transport) {
  const gateway = await startViewerGateway(test, edge);
  const { page, errors } = await openReferencePlayer(test, { gateway: gateway.link.url, camera: "cam-1.hang" }, transport);
  await clickButton(page, "Sound");
  await waitForPicture(page, "video and audio", ({ audioSeconds }) => audioSeconds > 0.5);

  gateway.link.downlink.bitsPerSecond = 1.5e6;
  const { audioSeconds } = await waitForPicture(page, "a lower rendition", ({ height }) => height < HEIGHT);
  await waitForPicture(page, "audio on the limited link", (picture) => picture.audioSeconds > audioSeconds + 1);
  gateway.link.downlink.bitsPerSecond = VIEWER_BITS_PER_SECOND;

  await page.waitForFunction((height) => player.main?.video.rendition?.config.codedHeight === height, HEIGHT, { timeout: 120_000 });
  assert.deepEqual(errors, []);
}

async function checkReplay(test, { egress }) {
  const { page, errors } = await openReferencePlayer(test, { gateway: egress.link.url, camera: "cam-1.hang", rewind: "1h" });
  await clickButton(page, "Sound");
  await page.getByRole("status").filter({ hasText: "The replay does not reach back 3600 s" }).waitFor();
  let [liveOffset, firstTimestamp] = [Infinity];
  await waitForPicture(page, "a past to replay", ({ time, timestamp }) => {
    [liveOffset, firstTimestamp] = [Math.min(liveOffset, time - timestamp), firstTimestamp ?? timestamp];
    return timestamp > firstTimestamp + REWIND_MS + 1000;
  });

  await page.evaluate((rewindMs) => player.seek(rewindMs), REWIND_MS);
  const replay = await waitForPicture(page, "the replay with audio", ({ audioSeconds }) => audioSeconds > 0.5);
  const computeDelay = ({ time, timestamp }) => time - timestamp - liveOffset;
  assert(computeDelay(replay) > REWIND_MS / 2, `the replay is only ${computeDelay(replay)} ms behind`);

  const pauseTimestamp = await page.evaluate(() => [player.main.video.timestamp, document.querySelector("#pause").click()][0]);
  await page.waitForTimeout(1500);
  await page.evaluate(() => {
    const { drawImage } = CanvasRenderingContext2D.prototype;
    CanvasRenderingContext2D.prototype.drawImage = function (frame, ...rest) {
      window.resumeTimestamp ??= frame.timestamp / 1000;
      drawImage.call(this, frame, ...rest);
    };
  });
  const resumeTime = Date.now();
  await clickButton(page, "Resume");
  const skippedMs = (await waitUntil("the resumed replay", () => page.evaluate(() => window.resumeTimestamp))) - pauseTimestamp;
  // Only the time that the new session takes can be skipped, and none of the pause.
  assert(skippedMs > 0 && skippedMs < Date.now() - resumeTime + 100, `the replay resumes ${skippedMs} ms after the pause`);

  await clickButton(page, "Live");
  await waitForPicture(page, "the live edge", (picture) => computeDelay(picture) < REWIND_MS / 2);
  assert.deepEqual(errors, []);
}

async function checkWall(test, { edge }) {
  const gateway = await startViewerGateway(test, edge, ["--prefetch-siblings"]);
  const fullGateway = await startViewerGateway(test, edge, ["--max-sessions=0", `--overflow-url=${gateway.link.url}`]);
  const { page, errors } = await openReferencePlayer(test, { gateway: fullGateway.link.url, camera: "cam-1.hang", previews: "" }, "WebTransport", PHONE);

  await waitForColours(page, "#cameras canvas", Array.from({ length: 12 }, (_, index) => (index % 2 ? "blue" : "red")));
  await waitForColours(page, "#picture", ["red"]);
  await clickButton(page, "cam-12");
  await waitForColours(page, "#picture", ["blue"]);

  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), PHONE.viewport.width);
  const { gateway: status } = JSON.parse((await runTrackmesh("status", `--admin=${gateway.adminAddress}`, "--json")).stdout);
  assert.deepEqual([status.viewers, status.broadcasts.length], [1, 12]);
  const { stdout } = await runTrackmesh("trace", `--admin=${gateway.adminAddress}`, "--viewer=127.0.0.1");
  assert.match(stdout, /cam-12\.hang +\S+avc3 .* \d+ ms .* active/);
  assert.deepEqual(errors, []);
}

async function checkBackup(test, { ingest, egress }) {
  const prefix = "backup";
  const startEncoder = (recording, priority) => startCamera(test, `${ingest.url}${prefix}?source_priority=${priority}`, 0, recording, "-map 0:v:2");
  const [main] = [startEncoder(red, 200), startEncoder(blue, 100)];
  const { page, errors } = await openReferencePlayer(test, { gateway: egress.link.url, prefix: `${prefix}/${MATCH}` });
  await waitForColours(page, "#picture", ["red"]);

  main.child.kill("SIGKILL");

  await waitForColours(page, "#picture", ["blue"]);
  assert.deepEqual(errors, []);
}

async function checkClip({ edge }) {
  const path = join(createDirectory(), "goal.mp4");
  const saveClip = (from) => runTrackmesh("clip", `--relay=${edge.address}`, `${MATCH}/cam-1.hang`, "--from", from, `--output=${path}`);
  await waitUntil("the clip is saved", () => saveClip("-4s").catch((error) => assert.match(error.stderr, /only the last|no publisher/)));
  await assert.rejects(saveClip("-1h"), /the mesh has only the last \d+ s/);

  const [video, audio, source] = await Promise.all([listChecksums(path, "v"), listChecksums(path, "a"), listChecksums(red, "v:0")]);
  assert(video.length >= 90 && `${source},${source}`.includes(video), `${video.length} frames, which are not a run of the source's`);
  assert(Math.abs((audio.length * 1024) / 48_000 - video.length / 30) < 0.5, `${audio.length} audio frames for ${video.length} of video`);
}

test("the reference player", { concurrency: 2 }, async (test) => {
  const regions = await startRegions(test);
  startCamera(test, regions.ingest.url, 0, red);
  for (let index = 1; index < 12; index++) startCamera(test, regions.ingest.url, index, index % 2 ? blue : red, "-map 0:v:2");
  await Promise.all([
    test.test("lowers and raises the rendition on WebTransport", (test) => checkRenditions(test, regions, "WebTransport")),
    test.test("lowers and raises the rendition on WebSocket", (test) => checkRenditions(test, regions, "WebSocket")),
    test.test("replays, pauses, resumes and returns to live", (test) => checkReplay(test, regions)),
    test.test("follows an overflow, and shows 12 previews on one connection on a phone", (test) => checkWall(test, regions)),
    test.test("moves to the backup encoder", (test) => checkBackup(test, regions)),
    test.test("`clip` saves the frames and their sound", () => checkClip(regions)),
  ]);
});
