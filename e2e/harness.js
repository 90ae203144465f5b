// Processes, directories and browser pages that last for one test.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, rmSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { pipeline } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";

import { chromium } from "playwright-core";

export const REPOSITORY = resolve(import.meta.dirname, "..");
export const TRACKMESH = resolve(REPOSITORY, process.env.TRACKMESH_BINARY ?? "target/release/trackmesh");
const TIMEOUT_MS = 30_000;

/** Polls until `poll` returns a truthy value, and returns that value. */
export async function waitUntil(description, poll) {
  for (const start = Date.now(); Date.now() - start < TIMEOUT_MS; await sleep(50)) {
    const value = await poll();
    if (value) return value;
  }
  assert.fail(`timeout after ${TIMEOUT_MS} ms: ${description}`);
}

export function createDirectory() {
  const directory = mkdtempSync(join(tmpdir(), "trackmesh-e2e-"));
  process.on("exit", () => rmSync(directory, { recursive: true }));
  return directory;
}

export const CREDENTIAL_FLAGS = ["--tls-ca=ca.pem", "--tls-cert=relay.pem", "--tls-key=relay.key", "--token-key=token.pub"];

/** Copies `source`, and adds the credentials that its files name. */
export function copyWithCredentials(source) {
  const cwd = createDirectory();
  cpSync(join(REPOSITORY, source), cwd, { recursive: true });
  for (const command of ["cert ca", "cert issue relay", "token keygen", "token issue --admin --output prometheus.jwt"]) {
    execFileSync(TRACKMESH, command.split(" "), { cwd });
  }
  return cwd;
}

/** Starts a process that ends with `test`. `waitForOutput(pattern)` returns the first capture group. */
export function spawnProcess(test, program, programArguments, options = {}) {
  const child = spawn(program, programArguments, options);
  const exit = once(child, "exit");
  let output = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (chunk) => (output += chunk));
  test.after(() => {
    child.kill("SIGINT");
    child.kill("SIGCONT");
    return exit;
  });
  const waitForOutput = (pattern) =>
    waitUntil(`${program} prints ${pattern}`, () => {
      const match = output.match(pattern);
      assert(match || child.exitCode === null, output);
      return match?.[1];
    });
  return { child, exit, waitForOutput, getOutput: () => output };
}

/** Starts a relay on free ports. */
export async function startRelay(test, id, flags = [], options = {}) {
  const relay = spawnProcess(test, TRACKMESH, ["relay", "--id", id, "--listen", "127.0.0.1:0", ...flags], options);
  const getAddress = async (key) => `127.0.0.1:${await relay.waitForOutput(new RegExp(`${key}=[\\d.]+:(\\d+)\\s`))}`;
  return { ...relay, address: await getAddress("listen"), adminAddress: await getAddress("admin") };
}

/** Starts a TCP proxy that passes on `bytesPerSecond` from the loopback `address`, and returns its own address. */
export async function startProxy(address, bytesPerSecond) {
  const intervalMs = 20;
  const stepBytes = (bytesPerSecond * intervalMs) / 1000;
  async function* limitRate(chunks) {
    for await (const chunk of chunks) {
      for (let offset = 0; offset < chunk.length; offset += stepBytes) {
        yield await sleep(intervalMs, chunk.subarray(offset, offset + stepBytes));
      }
    }
  }
  const server = createServer((client) =>
    pipeline(client, connect(address.split(":")[1], "127.0.0.1"), limitRate, client, () => client.destroy()),
  );
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `127.0.0.1:${server.address().port}`;
}

/** Opens `url` in headless Chromium. `problems` collects errors, dialogs and requests to other origins. */
export async function openPage(test, url, options = {}) {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath });
  test.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 }, ...options });
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
  page.on("dialog", (dialog) => problems.push(dialog.message()) && dialog.dismiss());
  page.on("request", (request) => new URL(request.url()).origin !== new URL(url).origin && problems.push(request.url()));
  const response = await page.goto(url);
  const waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  return { page, problems, response, waitForText };
}
