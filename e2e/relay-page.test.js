import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { it } from "node:test";

import { CREDENTIAL_FLAGS, TRACKMESH, copyWithCredentials, openPage, spawnProcess, startRelay } from "./harness.js";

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

it("reaches each of 5,000 sibling tracks by paging and by search", async (test) => {
  const relay = await startRelay(test, "origin");
  spawnProcess(test, TRACKMESH, ["pub", "--relay", relay.address, "--count", "5000", "--fps", "1", "/cams"]);
  const { page, problems, waitForText } = await openPage(test, `http://${relay.adminAddress}/`);
  await waitForText("#track-count", "5,000");
  await page.fill("#prefix", "/cams");
  await page.click("#prefix-form button");

  const names = [];
  for (let offset = 0; offset < 5000; offset += 1000) {
    if (offset > 0) await page.locator("#browser").getByText("Next").click();
    await page.getByTitle(`/cams/${offset}`, { exact: true }).waitFor();
    names.push(...(await page.locator("#browser .track").allTextContents()));
  }
  assert.deepEqual(names.map(Number), [...Array(5000).keys()]);
  assert(await page.locator("#browser").getByText("Next").isDisabled());

  await page.locator("#track-pager").getByText("Next").click();
  await waitForText("#tracks tr:first-child td", new RegExp(`^/cams/${names.sort()[200]}$`));
  await page.fill("#search", "4999");
  await page.press("#search", "Enter");
  await waitForText("#browser .entries", /^4999$/);
  await waitForText("#tracks tr:only-child", "/cams/4999");
  assert.deepEqual(problems, []);
});

it("finds the sessions that cover a track, shows all their prefixes, and keeps a selection", async (test) => {
  const relay = await startRelay(test, "hub");
  const subscribe = (name, ...prefixes) =>
    spawnProcess(test, TRACKMESH, ["sub", "--relay", relay.address, "--name", name, ...prefixes]);
  const { page, waitForText } = await openPage(test, `http://${relay.adminAddress}/`);
  const other = subscribe("other", "/league/match-1");
  await waitForText("#sessions tr", "/league/match-1");
  subscribe("viewer", "/a", "/b", "/c", "/league");

  await test.test("prefixes", async () => {
    await page.getByText("and 2 more").click();
    await waitForText("#sessions td", "/a /b /c /league");
  });
  await test.test("filter", async () => {
    await page.fill("#session-filter", "/league/match-17/cam-1");
    assert.deepEqual(await page.locator("#sessions td:first-child").allTextContents(), ["viewer"]);
  });
  await test.test("selection", async () => {
    await page.fill("#session-filter", "");
    await page.getByText("viewer", { exact: true }).selectText();
    other.child.kill("SIGINT");
    await waitForText("#session-summary", "1 of 1 session");
    assert.equal(await page.evaluate(() => getSelection().toString()), "viewer");
  });
});

it("fits a 1,000-byte path, and keeps short names on one line, at 390 and 1,440 px", async (test) => {
  const origin = await startRelay(test, "eu-venue-1");
  const edge = await startRelay(test, "edge", ["--peer", origin.address]);
  const path = `/${"x".repeat(999)}`;
  spawnProcess(test, TRACKMESH, ["pub", "--relay", origin.address, path]);
  spawnProcess(test, TRACKMESH, ["sub", "--relay", edge.address, path]);
  const { page, waitForText } = await openPage(test, `http://${edge.adminAddress}/`);
  await waitForText("#tracks tr", path);
  await page.fill("#prefix", path);
  await page.click("#prefix-form button");
  await waitForText("#track-summary", path);

  const countLines = (element) => {
    const range = new Range();
    range.selectNodeContents(element);
    return range.getClientRects().length;
  };
  for (const width of [390, 1440]) {
    await page.setViewportSize({ width, height: 800 });
    const lineCount = await page.locator("#sessions").getByText("eu-venue-1").evaluate(countLines);
    assert.deepEqual([await page.evaluate(() => document.documentElement.scrollWidth), lineCount], [width, 1]);
  }
});

it("serves the page over HTTPS only for a valid admin token", async (test) => {
  const [cwd, otherIssuerDirectory] = [copyWithCredentials("deploy"), copyWithCredentials("deploy")];
  const issueToken = (cwd, ...flags) => execFileSync(TRACKMESH, ["token", "issue", ...flags], { cwd }).toString().trim();
  const flags = ["--admin", "0.0.0.0:0", ...CREDENTIAL_FLAGS];
  const relay = await startRelay(test, "relay", flags, { cwd });
  const publishToken = issueToken(cwd, "--publish", "/", "--subject", MARKUP, "--id", "token-7");
  spawnProcess(test, TRACKMESH, ["pub", "--relay", relay.address, "--ca", "ca.pem", "--token", publishToken, "/final"], { cwd });
  const openWithToken = (password) =>
    openPage(test, `https://${relay.adminAddress}/`, { ignoreHTTPSErrors: true, httpCredentials: { username: "", password } });

  const { page, problems, waitForText } = await openWithToken(issueToken(cwd, "--admin"));
  await waitForText("#summary", "certificate expires");
  await waitForText("#tracks tr", "/final");
  await waitForText("#sessions td", `${MARKUP} token-7`);
  await page.click("#prefix-form button");
  await page.click("#browser .track");
  await waitForText("#diagnosis", "no session of relay has interest");
  assert.deepEqual(problems, []);

  const refusals = [
    [issueToken(otherIssuerDirectory, "--admin"), /signature|signed/],
    [issueToken(cwd, "--subscribe", "/"), /no `admin` claim/],
    [issueToken(cwd, "--admin", "--lifetime", "0s"), /expired/],
  ];
  for (const [token, expectedReason] of refusals) {
    const { page, response } = await openWithToken(token);
    assert.equal(response.status(), 401);
    assert.match(await page.textContent("body"), expectedReason);
  }
});
