// Processes, directories and browser pages that last for one test.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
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

/** Starts a process that ends with `test`. `waitForOutput(pattern)` returns the first capture group. */
export function spawnProcess(test, program, programArguments, options = {}) {
  const child = spawn(program, programArguments, options);
  const exit = once(child, "exit");
  let output = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (chunk) => (output += chunk));
  test.after(() => {
    child.kill("SIGINT");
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

/** Opens `url` in headless Chromium. `problems` collects errors, dialogs and requests to other origins. */
export async function openPage(test, url) {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath });
  test.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
  page.on("dialog", (dialog) => problems.push(dialog.message()) && dialog.dismiss());
  page.on("request", (request) => new URL(request.url()).origin !== new URL(url).origin && problems.push(request.url()));
  await page.goto(url);
  const waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  return { page, problems, waitForText };
}
