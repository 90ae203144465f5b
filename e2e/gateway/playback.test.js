// What the stock exporter plays while a gateway restarts or drains, or an encoder loses a track.
// `MOQ_RELAY=1` runs the restarts and the drains on moq-relay.

import assert from "node:assert/strict";
import { copyFileSync, existsSync, readFileSync } from "node:fs";
import { availableParallelism } from "node:os";
import { join } from "node:path";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { createDirectory, startRelay, waitUntil } from "../harness.js";
import { encodeSource, listChecksums, runFfmpeg } from "./ffmpeg.js";
import { startLoadBalancer } from "./load-balancer.js";
import { findFreePort, spawnMoq, spawnMoqRelay, startGateway } from "./mesh.js";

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

function spawnEncoder(test, url, SOURCE, flags = []) {
  spawnMoq(test, url, "cam.hang", [...flags, "import", "ts"], `< <(${PLAYBACK_COMMAND})`, { SOURCE });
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

/** Returns a function that starts a server of one mesh. */
async function startMesh(test) {
  const hub = await (process.env.MOQ_RELAY ? spawnMoqRelay(test, []) : startRelay(test, "hub"));
  return (drainTimeout, address) =>
    process.env.MOQ_RELAY
      ? spawnMoqRelay(test, [`--cluster-connect=${hub.url}`, `--drain-timeout=${drainTimeout}`], address)
      : startGateway(test, hub, [`--listen=${address ?? "127.0.0.1:0"}`, `--drain-timeout=${drainTimeout}`]);
}

/** Plays `SOURCE`, and calls `injectFault` at `FAULT_FRAME`. Returns each pair of exported frames that are not consecutive. */
async function listDiscontinuities(test, { encoderUrl, viewerUrl, encoderFlags = [], viewerFlags = [] }, injectFault) {
  const OUTPUT = join(createDirectory(), "out.ts");
  const viewer = spawnMoq(test, viewerUrl, "cam.hang", ["export", "ts", "--max-age=5s", ...viewerFlags], '> "$OUTPUT"', { OUTPUT });
  spawnEncoder(test, encoderUrl, SOURCE, encoderFlags);

  await waitForFrames(viewer, OUTPUT, FAULT_FRAME);
  await injectFault();
  await waitForFrames(viewer, OUTPUT, countVideoFrames(OUTPUT) + 60);

  const [discontinuities, recording] = [[], copyRecording(OUTPUT)];
  for (const stream of ["v", "a"]) {
    // The last frame may be written in part.
    const allIndexes = (await listFrames(recording, stream)).slice(0, -1).map((checksum) => SOURCE_FRAMES[stream].indexOf(checksum));
    // The exporter truncates the frame that it is writing when the broadcast ends, which can also damage the next one.
    const indexes = allIndexes.filter((index) => index >= 0);
    assert(allIndexes.length - indexes.length <= 2, `stream ${stream} has damaged frames: ${allIndexes}`);
    assert(indexes.length > FAULT_FRAME, `stream ${stream} has ${indexes.length} frames`);
    const pairs = indexes.slice(1).map((next, position) => ({ stream, previous: indexes[position], next }));
    discontinuities.push(...pairs.filter(({ previous, next }) => next !== previous + 1));
  }
  test.diagnostic(JSON.stringify(discontinuities));
  return discontinuities;
}

describe("playback", { concurrency: availableParallelism() }, () => {
  // moq-transport-14 carries no hop ids.
  for (const version of (process.env.VERSIONS ?? "moq-lite-06,moq-transport-22,moq-transport-14").split(",")) {
    test(`a restart of the encoder's gateway repeats no frame, on ${version}`, async (test) => {
      const startServer = await startMesh(test);
      const [ingest, egress] = [await startServer("0s", `127.0.0.1:${await findFreePort()}`), await startServer("0s")];
      const flags = { encoderFlags: [`--connect-version=${version}`], viewerFlags: ["--linger=30s"] };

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
      const startServer = await startMesh(test);
      const [draining, successor, other] = [await startServer("10s"), await startServer("0s"), await startServer("0s")];
      const balancer = await startLoadBalancer(test, draining);
      const [encoderUrl, viewerUrl] = ["encoder", "viewer"].map((client) => (clients.includes(client) ? balancer : other).url);

      const discontinuities = await listDiscontinuities(test, { encoderUrl, viewerUrl }, async () => {
        draining.child.kill("SIGTERM");
        // A health check takes time, so the first new connection reaches the draining gateway. moq-relay would accept it.
        if (!process.env.MOQ_RELAY) await sleep(300);
        balancer.target = successor;
        await draining.exit;
      });

      assert.deepEqual(discontinuities, []);
    });
  }

  for (const [lostStream, remainingStream] of ["va", "av"]) {
    test(`the backup replaces a main encoder that loses stream ${lostStream}`, { skip: process.env.MOQ_RELAY }, async (test) => {
      const startServer = await startMesh(test);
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
