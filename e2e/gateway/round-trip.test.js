// ffmpeg -> moq import -> gateway -> three relays -> gateway -> moq export

import assert from "node:assert/strict";
import { statSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { createDirectory, waitUntil } from "../harness.js";
import { listChecksums, runFfmpeg } from "./ffmpeg.js";
import { spawnMoq, startDiamond } from "./mesh.js";

// `moq` would fall back to WebSocket after a QUIC handshake of 200 ms, and on WebSocket it can exit without ending its tracks.
process.env.MOQ_CONNECT_WEBSOCKET_ENABLED = "false";
// The ingest gateway logs at this level that its client has aborted a track.
process.env.TRACKMESH_LOG_LEVEL = "debug";

const DURATION_S = 6;
const directory = createDirectory();
const SOURCE = join(directory, "source.mp4");
const FRAGMENTED_MP4 = "-f mp4 -movflags empty_moov+default_base_moof+separate_moof+frag_keyframe -frag_duration 100000";
const PLAYBACK_COMMAND = `ffmpeg -nostdin -loglevel error -re -i "$SOURCE" -c copy ${FRAGMENTED_MP4} -`;

const encoding = `-f lavfi -i testsrc2=size=640x360:rate=30 -f lavfi -i anoisesrc=r=48000:seed=1 -t ${DURATION_S}
  -c:v libx264 -preset ultrafast -tune zerolatency -g 30 -pix_fmt yuv420p -c:a aac ${FRAGMENTED_MP4}`;
await runFfmpeg(...encoding.split(/\s+/), SOURCE);
assert.equal((await listChecksums(SOURCE, "v")).length, 30 * DURATION_S);

for (const version of ["moq-lite-06", "moq-transport-22"]) {
  for (const isTransitKilled of [false, true]) {
    test(`${version} delivers every frame${isTransitKilled ? " when the transit relay is killed" : ""}`, async (test) => {
      const { transit, ingest, egress } = await startDiamond(test);
      const OUTPUT = join(directory, `${version}-${isTransitKilled}.mp4`);
      const startClient = (gateway, verb, redirection) =>
        spawnMoq(test, gateway.url, "match/cam.hang", [`--connect-version=${version}`, ...verb], redirection, { SOURCE, OUTPUT });
      // With its default of 500 ms, the exporter itself would skip groups on a loaded machine.
      const exporter = startClient(egress, ["export", "fmp4", "--max-age=5s"], '> "$OUTPUT"');
      assert.equal(await egress.waitForOutput(/session established version=(\S+)\s/), version);
      // On IETF the importer discards unsent frames at the end of its input, so the input stays open for 1 s.
      startClient(ingest, ["import", "fmp4"], `< <(${PLAYBACK_COMMAND}; sleep 1)`);

      if (isTransitKilled) {
        await waitUntil("the first groups are exported", () => statSync(OUTPUT).size > statSync(SOURCE).size / 4);
        assert.equal(exporter.child.exitCode, null);
        transit.child.kill("SIGKILL");
      }
      await waitUntil("the exporter exits", () => exporter.child.exitCode !== null);
      // On IETF the importer exits without ending its tracks, and the moq crates sometimes report them as aborted instead
      // of the close (bug 579). The exporter then fails.
      const isAborted = version === "moq-transport-22" && /aborted the track .* error=(?!Session)/.test(ingest.getOutput());
      if (isAborted) test.diagnostic("the importer has aborted its tracks");
      else assert.equal(exporter.child.exitCode, 0, exporter.getOutput());
      for (const stream of ["v", "a"]) {
        const [actual, expected] = await Promise.all([OUTPUT, SOURCE].map((path) => listChecksums(path, stream)));
        assert.equal(actual.length, expected.length, `${actual.length} of ${expected.length} frames in stream ${stream}`);
        assert.deepEqual(actual, expected);
      }
    });
  }
}
