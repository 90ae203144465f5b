import assert from "node:assert/strict";
import { it } from "node:test";

import { TRACKMESH, openPage, spawnProcess, waitUntil } from "./harness.js";

it("shows a track's tree, edits a viewer, and moves traffic when a relay is killed", async (test) => {
  const flags = ["--web", "127.0.0.1:0", "--relays", "24", "--tracks", "300", "--duration", "30s"];
  const demo = spawnProcess(test, TRACKMESH, ["demo", ...flags]);
  const { page, problems, waitForText } = await openPage(test, await demo.waitForOutput(/(http:\/\/[\d.:]+\/)/));
  const listHops = () => page.locator("#hops button").allTextContents();

  const trackButton = page.locator("#browser .track").last();
  const track = await trackButton.getAttribute("title");
  await trackButton.click();
  await page.click("#watch");
  await waitForText("#interest", track);
  await page.click("#widen");
  await waitForText("#viewer-summary", /^[2-9] tracks/);
  await page.click("#narrow");
  await waitForText("#viewer-summary", /^1 track,/);

  const findPath = (isAccepted) => async () => [await listHops()].find((hops) => hops.length > 2 && isAccepted(hops));
  const transitRelay = (await waitUntil("the viewer has a path", findPath(() => true))).at(-2);
  await page.locator("#hops").getByText(transitRelay, { exact: true }).click();
  await page.click("#kill");
  await waitUntil("the path avoids the killed relay", findPath((hops) => !hops.includes(transitRelay)));
  await page.click("#restart");
  await page.locator("#kill").waitFor();

  await waitForText("#black-screen", /\d m?s/);
  assert.equal(await page.textContent("#gap-count"), "0");
  assert.deepEqual(problems, []);
  assert.deepEqual(await demo.exit, [0, null], demo.getOutput());
});
