// The recipes of the manual, as they are written there, on free ports.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { existsSync, readFileSync, symlinkSync } from "node:fs";
import { dirname, join } from "node:path";
import { describe, test } from "node:test";
import { promisify } from "node:util";

import { REPOSITORY, TRACKMESH, createDirectory, spawnProcess, startRelay, waitUntil } from "../harness.js";
import { encodeSource } from "./ffmpeg.js";
import { findFreePort, installProgram, spawnMoq, startGateway } from "./mesh.js";

const MANUAL = readFileSync(join(REPOSITORY, "docs/gateway-recipes.md"), "utf8");
const PATH = [dirname(TRACKMESH), dirname(installProgram("moq")), process.env.PATH].join(":");
const SOURCE = await encodeSource(join(createDirectory(), "in.mp4"), 30);

/** Returns the lesser of the numbers of video and audio frames that decode in the recipe's output. */
async function countFrames(cwd) {
  const flags = "-v quiet -count_frames -show_streams -of json out.ts".split(" ");
  const { streams } = JSON.parse((await promisify(execFile)("ffprobe", flags, { cwd }).catch(() => ({ stdout: "{}" }))).stdout);
  return streams?.length === 2 ? Math.min(...streams.map((stream) => Number(stream.nb_read_frames ?? 0))) : 0;
}

/** A player that waits for its playlist ignores SIGINT. */
function spawnFfmpeg(test, cwd, flags) {
  test.after(() => ffmpeg.child.kill("SIGKILL"));
  const ffmpeg = spawnProcess(test, "ffmpeg", ["-nostdin", ...flags.split(" ")], { cwd });
  return ffmpeg;
}

/** Starts an encoder that uses `protocol`, "srt" or "rtmp", and returns the pid of its `moq import`. */
async function startBackup(test, cwd, gateway, protocol, priority) {
  const address = `127.0.0.1:${await findFreePort()}`;
  const verb = ["import", protocol, `--listen=${address}`];
  const moq = spawnMoq(test, `${gateway.url}?source_priority=${priority}`, "league/cam-4.hang", verb, "");
  await moq.waitForOutput(/(listening)/i);
  const outputFlags = {
    srt: `-f mpegts -pes_payload_size 0 srt://${address}?streamid=cam-4`,
    rtmp: `-f flv rtmp://${address}/live/cam-4`,
  };
  spawnFfmpeg(test, cwd, `-re -i in.mp4 -c copy ${outputFlags[protocol]}`);
  return moq.child.pid;
}

describe("recipes", { concurrency: true }, () => {
  const recipes = [...MANUAL.matchAll(/^## (.+)\n\n```sh\n([^]+?)```/gm)];
  assert.equal(recipes.length, 6);
  for (let [, heading, script] of recipes) {
    test(heading, async (test) => {
      const gateway = script.includes("trackmesh gateway") ? null : await startGateway(test, await startRelay(test, "r1"));
      const addresses = { "127.0.0.1:4450": gateway?.address };
      for (const address of script.match(/127\.0\.0\.1:\d+/g)) addresses[address] ??= `127.0.0.1:${await findFreePort()}`;
      script = script.replace(/127\.0\.0\.1:\d+/g, (address) => addresses[address]);
      const cwd = createDirectory();
      symlinkSync(SOURCE, join(cwd, "in.mp4"));
      const env = { ...process.env, PATH, MOQ_CONNECT_BIND: "127.0.0.1:0" };
      test.after(() => process.kill(-shell.child.pid, "SIGKILL"));
      const shell = spawnProcess(test, "bash", ["-ec", script], { cwd, env, detached: true });
      let player;
      const waitForFrames = (count) =>
        waitUntil(`${count} frames decode`, async () => (await countFrames(cwd)) >= count).catch((error) =>
          assert.fail(`${error.message}\n${shell.getOutput()}\nHLS player: ${player?.getOutput()}`),
        );

      if (script.includes("live.m3u8")) {
        await waitUntil("the playlist exists", () => existsSync(join(cwd, "live.m3u8")));
        // Video starts at a keyframe, up to one group (1 s) before audio, and the player must probe both.
        player = spawnFfmpeg(test, cwd, "-analyzeduration 2000000 -i live.m3u8 -c copy -flush_packets 1 out.ts");
      }
      await waitForFrames(script.includes("export hls") ? 150 : 45);

      if (heading.includes("backup")) {
        const encoderPids = [200, 100].map((priority) => Number(readFileSync(join(cwd, `encoder-${priority}.pid`))));
        // Two more backups start later, and the last one has other track names.
        encoderPids.push(await startBackup(test, cwd, gateway, "srt", 75));
        await startBackup(test, cwd, gateway, "rtmp", 50);
        for (const pid of encoderPids) {
          process.kill(pid, "SIGKILL");
          await waitForFrames((await countFrames(cwd)) + 90);
        }
      }
    });
  }
});
