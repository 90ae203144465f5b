import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { it } from "node:test";

import { TRACKMESH, createDirectory, openPage, spawnProcess, waitUntil } from "./harness.js";

const SMALL_MESH_FLAGS = ["--relays", "10", "--tracks", "100"];
const HUBS = ["eu-west-hub-1", "eu-west-hub-2"];

/** Starts the demo and opens its page. With `hasTerminal`, the demo's standard streams are a pseudoterminal. */
async function startDemo(test, flags, { hasTerminal = false } = {}) {
  const options = { cwd: createDirectory(), env: { ...process.env, TRACKMESH } };
  const demoArguments = ["demo", "--report", "report.json", ...flags];
  const demo = hasTerminal
    ? spawnProcess(test, "script", ["-qec", `exec "$TRACKMESH" ${demoArguments.join(" ")}`, "/dev/null"], options)
    : spawnProcess(test, TRACKMESH, demoArguments, options);
  const { page, problems, waitForText } = await openPage(test, await demo.waitForOutput(/(http:\/\/[\d.:]+\/)/));
  const clickRelayButton = async (selector, relay) => {
    await page.selectOption("#relay", relay);
    await page.click(selector);
  };
  const assertEnding = async (exitStatus, statusText, reportText) => {
    assert.deepEqual(await demo.exit, [exitStatus, null], demo.getOutput());
    await waitForText("#status", statusText);
    await waitForText("#report", reportText);
    assert(await page.isHidden("#error"));
  };
  const readReport = () => JSON.parse(readFileSync(join(options.cwd, "report.json")));
  const waitForPath = () => page.locator("#hops button").nth(1).waitFor();
  return { demo, page, problems, waitForText, waitForPath, clickRelayButton, assertEnding, readReport };
}

/** Returns the process id of the last relay that `demo` started. */
function findRelayPid({ child: { pid } }) {
  const childPids = readFileSync(`/proc/${pid}/task/${pid}/children`, "utf8").trim().split(" ");
  return Number(childPids.findLast((childPid) => readFileSync(`/proc/${childPid}/cmdline`, "utf8").includes("\0relay\0")));
}

it("shows a track's tree, edits a viewer, and moves traffic when a relay is killed", async (test) => {
  const flags = ["--relays", "24", "--tracks", "300", "--repeat"];
  const { demo, page, problems, waitForText, assertEnding, readReport } = await startDemo(test, flags);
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
  for (const id of ["#gap-count", "#interrupted-count", "#lost-count"]) assert.equal(await page.textContent(id), "0", id);
  assert.deepEqual(problems, []);
  demo.child.kill("SIGINT");
  await assertEnding(0, "Every promise was kept", /: ([1-9]\d*) of \1 neighbours reconnected/);
  assert.deepEqual(readReport().restarts.map(({ relay }) => relay), [transitRelay]);
});

it("runs on a terminal until Ctrl-C, explains itself, and ends on the result in a hidden tab", async (test) => {
  const { demo, page, waitForText, waitForPath, assertEnding, readReport } = await startDemo(test, SMALL_MESH_FLAGS, { hasTerminal: true });
  await waitForText("#introduction", "Press Ctrl-C");
  await waitForText("#suggestions", "Kill a hub");
  await waitForPath();
  await waitForText("#interest", await page.textContent("#track"));
  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  assert((await page.locator("#tree-summary").boundingBox()).height < 30, "#tree-summary has several lines");
  await demo.waitForOutput(/ [4-9] of 1800 s: .*; see (http:)/);
  // A hidden tab gets no animation frames, so it does not poll.
  await page.evaluate(() => void (window.requestAnimationFrame = () => {}));
  demo.child.stdin.write("\x03");
  await assertEnding(0, "Every promise was kept", "P1 0, P2 0, P3 0, P4 0, P5 0, P6 0");
  assert.equal(readReport().invalid_edit_count, 2);
});

it("announces its kill, and exits after 20 s without a terminal", async (test) => {
  const { demo, waitForText, assertEnding, readReport } = await startDemo(test, SMALL_MESH_FLAGS);
  assert.equal(await demo.waitForOutput(/the demo kills (\S+) at 12 s/), HUBS[0]);
  await waitForText("#status", new RegExp(`In \\d+ s the demo kills ${HUBS[0]}`));
  await waitForText("#status", `Killed: ${HUBS[0]}.`);
  await assertEnding(0, "Every promise was kept", "0 tracks interrupted, 0 lost, 0 joins still waiting");
  assert.equal(readReport().duration_ms, 20_000);
});

it("does not kill the last hub after the user has killed the other", async (test) => {
  const { waitForText, clickRelayButton, assertEnding, readReport } = await startDemo(test, SMALL_MESH_FLAGS);
  await clickRelayButton("#kill", HUBS[1]);
  await waitForText("#status", `Killed: ${HUBS[1]}.`);
  await assertEnding(0, "Every promise was kept", "1 events");
  assert.deepEqual(readReport().faults.map(({ relay }) => relay), [HUBS[1]]);
});

it("counts interrupted tracks, lost tracks and waiting joins while both hubs are down", async (test) => {
  const { demo, page, waitForText, clickRelayButton, assertEnding, readReport } = await startDemo(test, [...SMALL_MESH_FLAGS, "--repeat"]);
  await waitForText("#black-screen", /\d m?s/);
  for (const hub of HUBS) await clickRelayButton("#kill", hub);
  await waitForText("#status", /Screens are black: [1-9]\d* tracks? interrupted, [1-9]\d* joins? waiting/);
  for (const id of ["#interrupted-count", "#waiting-count", "#lost-count"]) await waitForText(id, /^[1-9]/);
  await waitForText("#black-screen", /^([5-9]|\d\d)(\.\d+)? s/);
  const shownLostCount = Number(await page.textContent("#lost-count"));
  demo.child.kill("SIGINT");
  await assertEnding(0, "some viewers went without frames", /[1-9]\d* tracks interrupted, [1-9]\d* lost, [1-9]\d* joins/);
  const { lost_track_count, longest_stall_ms, black_screen_ms } = readReport();
  assert(lost_track_count >= shownLostCount && longest_stall_ms > 10_000 && black_screen_ms.p99 > 5000, demo.getOutput());
});

it("repeats the match night, and ends on the violation after a failed check", async (test) => {
  const { demo, waitForText, assertEnding } = await startDemo(test, [...SMALL_MESH_FLAGS, "--duration", "5s", "--repeat"]);
  await demo.waitForOutput(/starting the next one[^]*(0 of 5 s)/);
  // The checker does not know of this pause, so nothing excuses its effects.
  const relayPid = findRelayPid(demo);
  process.kill(relayPid, "SIGSTOP");
  await waitForText("#status", "Running the final checks");
  await demo.waitForOutput(/starting the next one[^]*(ending every track)/);
  process.kill(relayPid, "SIGCONT");
  await assertEnding(1, "A promise was violated", /VIOLATION\s+relay_not_checked/);
  assert.match(demo.getOutput(), /VIOLATION\s+relay_not_checked/);
});

it("ends without a report if a demo of fixed length is interrupted", async (test) => {
  const { demo, waitForPath, assertEnding } = await startDemo(test, [...SMALL_MESH_FLAGS, "--duration", "1m"], { hasTerminal: true });
  await waitForPath();
  demo.child.stdin.write("\x03");
  await assertEnding(1, "stopped before its final checks", "stopped by SIGINT");
});

it("ends on the error if a relay exits unexpectedly", async (test) => {
  const { demo, waitForPath, assertEnding } = await startDemo(test, [...SMALL_MESH_FLAGS, "--repeat"]);
  await waitForPath();
  process.kill(findRelayPid(demo), "SIGKILL");
  await assertEnding(1, "stopped before its final checks", "unexpected exit");
});
