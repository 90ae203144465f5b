// The recipes of the manual, as they are written there, on free ports.

import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { readFileSync, symlinkSync } from "node:fs";
import { dirname, join } from "node:path";
import { describe, test } from "node:test";
import { promisify } from "node:util";

import { REPOSITORY, TRACKMESH, createDirectory, spawnProcess, startRelay, waitUntil } from "../harness.js";
import { findFreePort, installProgram, startGateway } from "./mesh.js";

const MANUAL = readFileSync(join(REPOSITORY, "docs/gateway-recipes.md"), "utf8");
const PATH = [dirname(TRACKMESH), dirname(installProgram("moq")), process.env.PATH].join(":");
const SOURCE = join(createDirectory(), "in.mp4");
const encoding = "-v error -f lavfi -i testsrc2=size=160x90:rate=30 -f lavfi -i sine=r=48000 -t 40 -preset ultrafast -g 30";
execFileSync("ffmpeg", [...encoding.split(" "), SOURCE]);

/** Returns the lesser of the numbers of video and audio frames that decode in the recipe's output. */
async function countFrames(cwd) {
  const flags = "-v quiet -count_frames -show_streams -of json out.ts".split(" ");
  const { streams } = JSON.parse((await promisify(execFile)("ffprobe", flags, { cwd }).catch(() => ({ stdout: "{}" }))).stdout);
  return streams?.length === 2 ? Math.min(...streams.map((stream) => Number(stream.nb_read_frames ?? 0))) : 0;
}

describe("recipes", { concurrency: true }, () => {
  const recipes = [...MANUAL.matchAll(/^## (.+)\n\n```sh\n([^]+?)```/gm)];
  assert.equal(recipes.length, 5);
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
      const waitForFrames = (count) =>
        waitUntil(`${count} frames decode`, async () => (await countFrames(cwd)) >= count).catch((error) =>
          assert.fail(`${error.message}\n${shell.getOutput()}`),
        );

      await waitForFrames(heading.includes("HLS") ? 150 : 45);

      if (heading.includes("backup")) {
        process.kill(Number(readFileSync(join(cwd, "encoder-200.pid"))), "SIGKILL");
        await waitForFrames((await countFrames(cwd)) + 60);
      }
    });
  }
});
