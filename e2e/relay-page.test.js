import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { it } from "node:test";

import { TRACKMESH, openPage, spawnProcess, startRelay } from "./harness.js";

const MARKUP = `<img src=x onerror=alert(1)>"'&amp;#?`;

it("shows sessions, rates and tracks, and keeps markup as text", async (test) => {
  const origin = await startRelay(test, "origin");
  const edge = await startRelay(test, "edge", ["--peer", origin.address]);
  spawnProcess(test, TRACKMESH, ["pub", "--relay", origin.address, "/cup/final", `/league/${MARKUP}/cam-1`]);
  spawnProcess(test, TRACKMESH, ["sub", "--relay", edge.address, "--name", MARKUP, `/league/${MARKUP}`]);
  const { page, problems, waitForText } = await openPage(test, `http://${edge.adminAddress}/`);

  await waitForText("#readiness", /^ready$/);
  await waitForText("#send-rate", "kbit/s");
  await waitForText("#tracks tr", `/league/${MARKUP}/cam-1origin`);
  await waitForText("#sessions tr", `${MARKUP}client`);
  await page.fill("#session-filter", "origin");
  await waitForText("#session-summary", "1 of 2 sessions");
  await waitForText("#sessions td", `/league/${MARKUP}`);

  await page.click("#prefix-form button");
  await page.getByTitle("/cup", { exact: true }).click();
  await waitForText("#browser .track", "final");
  await waitForText("#track-summary", "0 tracks within /cup");
  for (const path of ["/", "/league", `/league/${MARKUP}`]) await page.getByTitle(path, { exact: true }).click();
  await waitForText("#browser .track", "cam-1");
  await waitForText("#track-summary", `1 track within /league/${MARKUP}`);

  assert.equal(await page.locator("main img").count(), 0);
  assert.deepEqual(problems, []);

  edge.child.kill("SIGKILL");
  await waitForText("#error", "does not answer");
});

it("lets a page of another site link to the page, and do nothing else", async (test) => {
  const url = `http://${(await startRelay(test, "hub")).adminAddress}`;
  const otherSite = createServer((_, response) => response.end(`<html><a href="${url}/">relay</a>`));
  await once(otherSite.listen(0, "127.0.0.1").unref(), "listening");
  const { page, waitForText } = await openPage(test, `http://localhost:${otherSite.address().port}/`);

  for (const mode of ["cors", "no-cors"]) {
    await assert.rejects(page.evaluate(([url, mode]) => fetch(`${url}/v1/sessions`, { mode }), [url, mode]));
  }
  await page.click("a");
  await waitForText("#relay-id", "hub");
});
