// What the relay's page shows while a publisher, a link or the relay itself has failed.

import assert from "node:assert/strict";
import { it } from "node:test";

import { TRACKMESH, openPage, spawnProcess, startProxy, startRelay, waitUntil } from "./harness.js";

const TRACK = "/league/match-17/cam-1";
const SECONDS_PATTERN = /^[\d.]+ s$/;

/** Starts a publisher, an origin and an edge, and opens the edge's page. The link may have a limit of `bytesPerSecond`. */
async function openEdgePage(test, bytesPerSecond) {
  const origin = await startRelay(test, "origin");
  const peerAddress = bytesPerSecond ? await startProxy(origin.address, bytesPerSecond) : origin.address;
  const edge = await startRelay(test, "edge", ["--peer", peerAddress]);
  const publisher = spawnProcess(test, TRACKMESH, ["pub", "--relay", origin.address, "--frame-bytes", "10000", TRACK]);
  const view = await openPage(test, `http://${edge.adminAddress}/`);
  await view.waitForText("#readiness", /^ready$/);
  const listPrefix = async (prefix) => {
    await view.page.fill("#prefix", prefix);
    await view.page.click("#prefix-form button");
  };
  const startSubscriber = () => spawnProcess(test, TRACKMESH, ["sub", "--relay", edge.address, "/league"]);
  return { ...view, origin, edge, publisher, listPrefix, startSubscriber };
}

it("gives the diagnosis of `trace` for each cause of a black screen", async (test) => {
  const { page, waitForText, origin, publisher, listPrefix, startSubscriber } = await openEdgePage(test);

  await test.test("a misspelled path", async () => {
    await listPrefix("/leage/match-17/cam-1");
    await waitForText("#diagnosis", "edge knows no origin for the path");
  });
  await test.test("no subscriber", async () => {
    await listPrefix(TRACK);
    await waitForText("#diagnosis", "no session of edge has interest in it");
    startSubscriber();
    await waitForText("#diagnosis", "the track flows");
    assert.deepEqual(await page.locator("#trace-hops td:first-child").allTextContents(), ["edge", "origin"]);
  });
  await test.test("a stopped publisher", async () => {
    await waitForText("#browser .track", "cam-1");
    publisher.child.kill("SIGKILL");
    await page.locator("#browser .track").waitFor({ state: "detached" });
    await waitForText("#diagnosis", "the track's publisher has left origin");
  });
  await test.test("a dead origin", async () => {
    origin.child.kill("SIGKILL");
    await waitForText("#links tr", /^origindown.*connection_lost.*refused/);
    await waitForText("#diagnosis", "edge has no path to origin");
  });
});

it("shows the lag behind a slow upstream, at both ends of the link, until it ends", async (test) => {
  const { page, waitForText, origin, listPrefix, startSubscriber } = await openEdgePage(test, 100_000);
  const subscriber = startSubscriber();

  await waitForText("#tracks td:nth-last-child(2)", SECONDS_PATTERN);
  await waitForText("#links .danger", SECONDS_PATTERN);
  await listPrefix(TRACK);
  await waitForText("#diagnosis", /"edge" is \d+ ms behind origin/);
  await page.goto(`http://${origin.adminAddress}/`);
  await waitForText("#links tr", new RegExp(`^edgelagging.*kbit/s.*${TRACK}`));
  subscriber.child.kill("SIGKILL");
  await waitForText("#links tr", /^edgeup/);
});

it("marks a paused relay as stale, and recovers without charting the pause", async (test) => {
  const { page, waitForText, edge, startSubscriber } = await openEdgePage(test);
  startSubscriber();
  await waitForText("#send-rate", "Mbit/s");
  const waitForPolls = async (pollCount) => {
    while (pollCount-- > 0) await page.waitForResponse(/v1\/relay/);
  };
  await waitForPolls(2);
  await page.setViewportSize({ width: 1440, height: 300 });
  await page.locator("#tracks").scrollIntoViewIfNeeded();

  edge.child.kill("SIGSTOP");
  await test.test("status", () => page.locator("#readiness.danger", { hasText: "unknown" }).waitFor({ timeout: 15_000 }));
  await test.test("banner", async () => {
    await waitForText("#error", "does not answer");
    assert((await page.locator("#error").boundingBox()).y >= 0);
  });
  edge.child.kill("SIGCONT");

  await test.test("chart", async () => {
    await page.locator("#error").waitFor({ state: "hidden" });
    await waitForPolls(4);
    // One character for each pixel column: "x" if it has the color of a line.
    const columns = await page.locator("#frame-chart").evaluate((canvas) => {
      const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
      const columns = Array(canvas.width).fill(" ");
      for (let index = 0; index < data.length; index += 4) {
        if (data[index + 1] - data[index] > 60 && data[index + 3] > 100) columns[(index / 4) % canvas.width] = "x";
      }
      return columns.join("");
    });
    assert.match(columns, /x {10,}x/);
  });
});

it("removes the banner of a listing that failed during an outage", async (test) => {
  const { page, waitForText, origin, edge, listPrefix } = await openEdgePage(test);
  edge.child.kill("SIGKILL");
  await waitForText("#error", "does not answer");
  const failure = page.waitForEvent("requestfailed", (request) => request.url().includes("/v1/listing"));
  await listPrefix("/league");
  await failure;

  await startRelay(test, "edge", ["--peer", origin.address, "--admin", edge.adminAddress]);

  await waitUntil("the banner is hidden", () => page.locator("#error").isHidden());
  await waitForText("#readiness", /^ready$/);
});
