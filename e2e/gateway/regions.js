// Two regions with cameras that have three renditions, and the reference player in headless Chromium.

import { execFile } from "node:child_process";
import { join } from "node:path";
import { promisify } from "node:util";

import { REPOSITORY, createDirectory, openPage, spawnProcess, startRelay } from "../harness.js";
import { startLink } from "./link.js";
import { spawnMoq, startGateway } from "./mesh.js";

export const PLAYER_DIRECTORY = join(REPOSITORY, "examples/player");
export const MATCH = "league/match-17";
export const [REGION_ROUND_TRIP_MS, VIEWER_ROUND_TRIP_MS] = [80, 20];
export const VIEWER_BITS_PER_SECOND = 20e6;

/** Returns the path of a recording with a border of `colour`, whose highest rendition has `height`. */
export async function encodeLadder(colour, seconds, height) {
  const path = join(createDirectory(), `${colour}.ts`);
  await promisify(execFile)(join(PLAYER_DIRECTORY, "encode.sh"), [path, colour, seconds, height]);
  return path;
}

/** Publishes `recording` in real time and without an end, as camera `index` of the match. `streams` are ffmpeg's. */
export function startCamera(test, url, index, recording, streams = "-map 0") {
  const output = "-c copy -f mpegts -pes_payload_size 0 -muxdelay 0 -flush_packets 1 -";
  const input = `< <(exec ffmpeg -nostdin -loglevel fatal -re -stream_loop -1 -i "$RECORDING" ${streams} ${output})`;
  return spawnMoq(test, url, `${MATCH}/cam-${index + 1}.hang`, ["import", "ts"], input, { RECORDING: recording });
}

/** Returns the gateways `ingest` and `egress`, the `edge` relay, and the `trunk` between the regions. */
export async function startRegions(test, egressFlags = []) {
  const venue = await startRelay(test, "venue", [`--config=${join(PLAYER_DIRECTORY, "venue.toml")}`]);
  const trunk = await startLink(test, venue.address, REGION_ROUND_TRIP_MS);
  const edge = await startRelay(test, "edge", [`--peer=${trunk.address}`]);
  return { trunk, edge, ingest: await startGateway(test, venue), egress: await startViewerGateway(test, edge, egressFlags) };
}

/** Its `link` is the viewer's, and carries 20 Mbit/s. */
export async function startViewerGateway(test, edge, flags = []) {
  const gateway = await startGateway(test, edge, ["--listen=127.0.0.1:0", "--admin=127.0.0.1:0", ...flags]);
  const adminAddress = await gateway.waitForOutput(/admin=(\S+)\s/);
  const link = await startLink(test, gateway.address, VIEWER_ROUND_TRIP_MS);
  link.downlink.bitsPerSecond = VIEWER_BITS_PER_SECOND;
  return { ...gateway, adminAddress, link };
}

/** Opens the reference player. `transport` is "WebTransport" or "WebSocket"; the other is disabled. */
export async function openReferencePlayer(test, parameters, transport = "WebTransport", pageOptions = {}) {
  const server = spawnProcess(test, process.execPath, [join(PLAYER_DIRECTORY, "serve.js"), "0"]);
  const { page } = await openPage(test, "about:blank", pageOptions);
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.stack));
  if (process.env.VERBOSE) page.on("console", (message) => console.log(Date.now() % 1e5, message.text()));
  await page.addInitScript(transport === "WebSocket" ? "delete window.WebTransport" : "delete window.WebSocket; delete window.WebSocketStream");
  await page.goto(`${await server.waitForOutput(/at (\S+)\s/)}?${new URLSearchParams({ prefix: MATCH, ...parameters })}`);
  return { page, errors };
}

/** Returns what the main picture shows. */
export function readPicture(page) {
  return page.evaluate(() => {
    const { video, audio } = player.main ?? {};
    const [height, frameRate] = [video?.rendition?.config.codedHeight, video?.countRecentFrames()];
    return { height, frameRate, timestamp: video?.timestamp, audioSeconds: audio?.playedSeconds, time: Date.now() };
  });
}
