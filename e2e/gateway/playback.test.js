// What the stock exporter plays while a gateway restarts or drains, or an encoder loses a track.
// `MOQ_RELAY=1` runs the restarts and the drains on moq-relay.

import assert from "node:assert/strict";
import { copyFileSync, existsSync, readFileSync } from "node:fs";
import { availableParallelism } from "node:os";
import { join } from "node:path";
import { describe, test } from "node:test";

import { createDirectory, startRelay, waitUntil } from "../harness.js";
import { startDrainNetwork } from "./drain-network.js";
import { encodeSource, listChecksums, runFfmpeg } from "./ffmpeg.js";
import { findFreePort, spawnMoq, spawnMoqRelay, startGateway } from "./mesh.js";

// `moq` would fall back to WebSocket after a QUIC handshake of 200 ms, so the host's load would select the transport.
process.env.MOQ_CONNECT_WEBSOCKET_ENABLED ??= "false";

const SOURCE = await encodeSource(join(createDirectory(), "in.mp4"), Number(process.env.GROUP_FRAMES ?? 90));
const FAULT_FRAME = Number(process.env.FAULT_FRAME ?? 100);
/** By default ffmpeg withholds all streams for 10 s when one stops. */
const PLAYBACK_COMMAND =
  'ffmpeg -nostdin -v fatal -re -i "$SOURCE" -c copy -f mpegts -pes_payload_size 0 -muxdelay 0 -max_interleave_delta 100000 -';
/** Frames are compared undecoded, so that each is independent of those before it. These remove the container's headers. */
const BITSTREAM_FILTERS = { v: "h264_mp4toannexb,filter_units=pass_types=1|5", a: "aac_adtstoasc" };
const listFrames = (path, stream) => listChecksums(path, stream, ["-c", "copy", "-bsf", BITSTREAM_FILTERS[stream]]);
const SOURCE_FRAMES = { v: await listFrames(SOURCE, "v"), a: await listFrames(SOURCE, "a") };
const BACKUP_SOURCE = await encodeSource(join(createDirectory(), "backup.mp4"), 30, "128x72");
const BACKUP_FRAMES = await listFrames(BACKUP_SOURCE, "v");
/**
 * A draining gateway sends its viewer nothing for this long before the move, so the next one must supply earlier groups.
 * It also leaves no group in flight, which the moq crates can drop or repeat when they change sessions.
 */
const VIEWER_LAG_MS = process.env.MOQ_RELAY ? 0 : 300;
/** Bounds the groups in flight that they drop without that lag. */
const MAX_DROPPED_AUDIO_FRAMES = 20;

function spawnEncoder(test, url, SOURCE, flags = []) {
  return spawnMoq(test, url, "cam.hang", [...flags, "import", "ts"], `< <(${PLAYBACK_COMMAND})`, { SOURCE });
}

/** Counts the start codes of video packets, which is much cheaper than running ffmpeg. */
function countVideoFrames(path) {
  return existsSync(path) ? readFileSync(path, "latin1").split("\0\0\x01\xe0").length - 1 : 0;
}

/** Returns the path of a copy. ffmpeg damages the frame at which it reaches the end of a file that then grows. */
function copyRecording(path) {
  copyFileSync(path, `${path}.copy.ts`);
  return `${path}.copy.ts`;
}

function waitForFrames(viewer, path, frameCount) {
  return waitUntil(`${frameCount} frames are exported`, () => {
    assert.equal(viewer.child.exitCode, null, viewer.getOutput());
    return countVideoFrames(path) >= frameCount;
  });
}

/** Returns a hub, and a function that starts a server behind it. */
async function startMesh(test) {
  const hub = await (process.env.MOQ_RELAY ? spawnMoqRelay(test, []) : startRelay(test, "hub"));
  const startServer = (drainTimeout, address, relay = hub) => {
    const drainFlag = `--drain-timeout=${drainTimeout}`;
    if (process.env.MOQ_RELAY) return spawnMoqRelay(test, [`--cluster-connect=${hub.url}`, drainFlag], address);
    return startGateway(test, relay, [`--listen=${address ?? "127.0.0.1:0"}`, drainFlag]);
  };
  return { hub, startServer };
}

/** Plays `SOURCE`, and calls `injectFault` at `FAULT_FRAME`. Returns each pair of exported frames that are not consecutive. */
async function listDiscontinuities(test, { encoderUrl, viewerUrl, encoderFlags = [], viewerFlags = [], maxDamagedFrames = 0 }, injectFault) {
  const OUTPUT = join(createDirectory(), "out.ts");
  const viewer = spawnMoq(test, viewerUrl, "cam.hang", ["export", "ts", "--max-age=5s", ...viewerFlags], '> "$OUTPUT"', { OUTPUT });
  await viewer.waitForOutput(/(connected)/);
  const encoder = spawnEncoder(test, encoderUrl, SOURCE, encoderFlags);

  await waitForFrames(viewer, OUTPUT, FAULT_FRAME);
  await injectFault({ encoder, viewer });
  await waitForFrames(viewer, OUTPUT, countVideoFrames(OUTPUT) + 60);

  const [discontinuities, recording] = [[], copyRecording(OUTPUT)];
  for (const stream of ["v", "a"]) {
    // The last frame may be written in part.
    const allIndexes = (await listFrames(recording, stream)).slice(0, -1).map((checksum) => SOURCE_FRAMES[stream].indexOf(checksum));
    // The exporter truncates the frame that it is writing when the broadcast ends, which can also damage the next one.
    const indexes = allIndexes.filter((index) => index >= 0);
    assert(allIndexes.length - indexes.length <= maxDamagedFrames, `stream ${stream} has damaged frames: ${allIndexes}`);
    if (indexes.length < allIndexes.length) test.diagnostic(`stream ${stream} has a damaged frame at ${allIndexes.indexOf(-1)}`);
    assert(indexes.length > FAULT_FRAME, `stream ${stream} has ${indexes.length} frames`);
    const pairs = indexes.slice(1).map((next, position) => ({ stream, previous: indexes[position], next }));
    discontinuities.push(...pairs.filter(({ previous, next }) => next !== previous + 1));
  }
  test.diagnostic(JSON.stringify(discontinuities));
  return discontinuities;
}

/** Drains the gateway of `clients`, which has "encoder", "viewer" or both. Returns the discontinuities. */
async function playThroughDrain(test, clients, viewerLagMs) {
  const { hub, startServer } = await startMesh(test);
  const balancers = {};
  for (const client of clients) balancers[client] = await startDrainNetwork(test, await findFreePort(), hub.address);
  const draining = await startServer("10s", undefined, viewerLagMs ? balancers.viewer.relayProxy : hub);
  const [successor, other] = [await startServer("0s"), await startServer("0s")];
  for (const client of clients) await balancers[client].setTarget(draining);
  const [encoderUrl, viewerUrl] = ["encoder", "viewer"].map((client) => (balancers[client] ?? other).url);

  return listDiscontinuities(test, { encoderUrl, viewerUrl }, async (programs) => {
    draining.child.kill("SIGTERM");
    const moveClient = async (client) => {
      // A health check takes time, so the first new connection reaches the draining gateway. moq-relay would accept it.
      if (!process.env.MOQ_RELAY) await programs[client].waitForOutput(/(reconnecting)/);
      await balancers[client].setTarget(successor, client === "viewer" ? viewerLagMs : 0);
    };
    await Promise.all(clients.map(moveClient));
    await draining.exit;
  });
}

describe("playback", { concurrency: Math.min(availableParallelism(), 3) }, () => {
  // moq-transport-14 carries no hop ids.
  for (const version of (process.env.VERSIONS ?? "moq-lite-06,moq-transport-22,moq-transport-14").split(",")) {
    test(`a restart of the encoder's gateway repeats no frame, on ${version}`, async (test) => {
      const { startServer } = await startMesh(test);
      const [ingest, egress] = [await startServer("0s", `127.0.0.1:${await findFreePort()}`), await startServer("0s")];
      const flags = { encoderFlags: [`--connect-version=${version}`], viewerFlags: ["--linger=30s"], maxDamagedFrames: 2 };

      const discontinuities = await listDiscontinuities(test, { encoderUrl: ingest.url, viewerUrl: egress.url, ...flags }, async () => {
        ingest.child.kill("SIGTERM");
        await ingest.exit;
        await startServer("0s", ingest.address);
      });

      assert.deepEqual(discontinuities.filter(({ previous, next }) => next <= previous), []);
    });
  }

  for (const clients of [["viewer"], ["encoder"], ["encoder", "viewer"]]) {
    test(`playback continues while the gateway of the ${clients.join(" and the ")} drains`, async (test) => {
      assert.deepEqual(await playThroughDrain(test, clients, clients.includes("viewer") ? VIEWER_LAG_MS : 0), []);
    });
  }

  test("a viewer that moves with groups in flight gets every video frame", async (test) => {
    const discontinuities = await playThroughDrain(test, ["viewer"], 0);

    const isInFlight = ({ stream, previous, next }) => stream === "a" && next >= previous && next - previous - 1 <= MAX_DROPPED_AUDIO_FRAMES;
    assert.deepEqual(discontinuities.filter((pair) => !isInFlight(pair)), []);
  });

  for (const [lostStream, remainingStream] of ["va", "av"]) {
    test(`the backup replaces a main encoder that loses stream ${lostStream}`, { skip: process.env.MOQ_RELAY }, async (test) => {
      const { startServer } = await startMesh(test);
      const [ingest, egress] = [await startServer("0s"), await startServer("0s")];
      const [main, OUTPUT] = ["main.mp4", "out.ts"].map((name) => join(createDirectory(), name));
      const maps = ["v", "a"].flatMap((stream) => ["-map", `${Number(stream === remainingStream)}:${stream}`]);
      await runFfmpeg("-t", "6", "-i", SOURCE, "-i", SOURCE, ...maps, "-c", "copy", main);
      const viewer = spawnMoq(test, egress.url, "cam.hang", ["export", "ts", "--linger=30s"], '> "$OUTPUT"', { OUTPUT });
      spawnEncoder(test, `${ingest.url}?source_priority=200`, main);
      await waitForFrames(viewer, OUTPUT, 1);
      spawnEncoder(test, `${egress.url}?source_priority=100`, BACKUP_SOURCE);

      await viewer.waitForOutput(/(broadcast returned)/);
      await waitForFrames(viewer, OUTPUT, countVideoFrames(OUTPUT) + 90);

      const checksums = await listFrames(copyRecording(OUTPUT), "v");
      assert(checksums.includes(SOURCE_FRAMES.v[100]), "the switch came before the main encoder's last group");
      assert(checksums.slice(-60, -1).every((checksum) => BACKUP_FRAMES.includes(checksum)), "the last frames are not the backup's");
    });
  }
});
