// Runs every case of two other stacks' test clients against the gateway and against moq-relay.
// `moq-test-client` (cargo) and `moq-interop-client` (the PyPI package aiomoqt) must be on PATH.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { describe, test } from "node:test";

import { spawnProcess, startRelay } from "../harness.js";
import { startGateway, startMoqRelay } from "./mesh.js";

const CLIENT_FLAGS = { "moq-test-client": ["--bind=127.0.0.1:0"], "moq-interop-client": [] };

for (const [client, flags] of Object.entries(CLIENT_FLAGS)) {
  describe(client, { concurrency: 6 }, () => {
    for (const name of execFileSync(client, ["--list"], { encoding: "utf8" }).trim().split("\n")) {
      test(name, async (test) => {
        const runCase = async (url) => {
          const clientArguments = [`--relay=${url.replace("http", "https")}`, `--test=${name}`, "--tls-disable-verify"];
          const { child, getOutput } = spawnProcess(test, client, [...clientArguments, ...flags], { timeout: 60_000 });
          const [exitCode] = await once(child, "close");
          return { result: exitCode !== 0 ? "fail" : /# SKIP/i.test(getOutput()) ? "skip" : "pass", output: getOutput() };
        };
        const urls = [(await startGateway(test, await startRelay(test, "r0"))).url, await startMoqRelay(test)];
        const [gateway, reference] = await Promise.all(urls.map(runCase));
        test.diagnostic(`${name}: gateway ${gateway.result}, moq-relay ${reference.result}`);
        assert(gateway.result === "pass" || reference.result !== "pass", gateway.output);
      });
    }
  });
}
