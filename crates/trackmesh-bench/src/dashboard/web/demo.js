// The demo's page: polls the replay, renders it, and sends the controls' actions.

import { MeshMap } from "./mesh-map.js";
import { drawChart } from "./shared/chart.js";
import { createElement, getElement, setTexts } from "./shared/dom.js";
import { formatBitRate, formatCompact, formatCount, formatDuration } from "./shared/format.js";
import { RateMeter, getJson, putJson, runTask, startPolling } from "./shared/http.js";
import { TrackBrowser, listAncestors } from "./shared/track-browser.js";
import { renderOutcome, renderStatus } from "./status.js";

const CHART_SECONDS = 60;
/** Exceeds the time for which the server holds the request. */
const OUTCOME_TIMEOUT_MS = 60_000;
const RETRY_DELAY_MS = 1000;

const layout = await getJson("/api/layout");
const map = new MeshMap(getElement("map"), layout, selectRelay);
const browser = new TrackBrowser(getElement("browser"), "/v1/listing", (path, isTrack) => isTrack && selectTrack(path));
const meters = { mesh: new RateMeter(), viewer: new RateMeter() };
let stoppedRelays = [];
/** The `phase` of the last progress, or "ended". Relays answer only while it is "playing". */
let phase = "starting";
let track = layout.featured_track;
/** `{ relay, parent, subscriber_count }` for each relay that receives `track`. */
let tree = [];
/** `{ relay, outbound }` of the selected viewer; null while it has no session. */
let viewerSession = null;

getElement("viewer").append(...layout.viewers.map((viewer) => new Option(viewer.name)));
getElement("relay").append(...layout.relays.map((relay) => new Option(relay.id)));
getElement("relay").onchange = window.onresize = renderMesh;
getElement("kill").onclick = () => setRelayRunning(false);
getElement("restart").onclick = () => setRelayRunning(true);
setTexts({
  track,
  "time-label": layout.is_repeating ? "Elapsed" : "Time left",
  introduction:
    `Each dot is a relay process on this machine. ${formatCount(layout.scripted_viewer_count, "viewer")} switch cameras ` +
    "about once a second, and every frame is checked. " +
    (layout.is_repeating ? "Press Ctrl-C in the terminal for the result." : "The result appears here at the end."),
});
waitForOutcome();
startPolling(updateProgress, () => 1000);
startPolling(updateViewer, () => 400);
// Reading a tree costs one request for each of its relays.
startPolling(updateTree, () => 300 + 2 * tree.length);

/** Keeps a request open, even in a hidden tab, because the server exits as soon as it has the outcome. */
async function waitForOutcome() {
  const waitForRetry = () => new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  let outcome;
  while (!outcome) outcome = await getJson("/api/outcome", {}, OUTCOME_TIMEOUT_MS).catch(waitForRetry);
  phase = "ended";
  renderOutcome(outcome);
}

async function updateProgress() {
  const progress = phase !== "ended" && (await getJson("/api/progress"));
  if (phase === "ended") return;
  const rates = meters.mesh.updateRates([["frames", progress.frames_delivered]]);
  const timeMs = layout.is_repeating ? progress.elapsed_ms : progress.duration_ms - progress.elapsed_ms;
  [phase, stoppedRelays] = [progress.phase, progress.stopped_relays];
  renderStatus(layout, progress);
  setTexts({
    "relay-count": phase === "starting" ? "–" : `${layout.relays.length - stoppedRelays.length} / ${layout.relays.length}`,
    "frame-rate": formatCompact(rates.frames),
    "black-screen": progress.black_screen_p99_ms === null ? "–" : formatDuration(progress.black_screen_p99_ms),
    "waiting-count": progress.waiting_join_count.toLocaleString("en"),
    time: `${Math.round(timeMs / 1000)} s`,
  });
  renderFailureCount("interrupted-count", progress.interrupted_track_count);
  renderFailureCount("lost-count", progress.lost_track_count);
  renderFailureCount("gap-count", progress.gap_count);

  const listPoints = (field) => progress.black_screen.map((entry) => [entry.second, entry[field]]);
  const maxX = Math.max(10, progress.elapsed_ms / 1000);
  drawChart(getElement("chart"), {
    series: [
      { color: "warning", points: listPoints("p99_ms") },
      { color: "accent", points: listPoints("p50_ms") },
    ],
    markers: progress.kills.map(([atMs]) => ({ x: atMs / 1000, label: "kill" })),
    minX: Math.max(0, maxX - CHART_SECONDS),
    maxX,
    formatX: (second) => `${second} s`,
    formatY: formatDuration,
  });
  renderMesh();
}

function renderFailureCount(id, count) {
  setTexts({ [id]: count.toLocaleString("en") });
  getElement(id).classList.toggle("danger", count > 0);
}

function selectTrack(path) {
  [track, tree] = [path, []];
  setTexts({ track });
  renderViewerControls();
}

async function updateTree() {
  if (phase !== "playing") return;
  const requestedTrack = track;
  const nodes = await getJson("/api/tree", { track });
  if (requestedTrack === track) tree = nodes;
  renderMesh();
  // The listing is empty until the featured track is live. Listing `/` would load the whole mesh.
  if (tree.length > 0 && !getElement("browser").hasChildNodes()) await browser.openPrefix(listAncestors(track).at(-2));
}

function renderMesh() {
  const nodes = new Map(tree.map((node) => [node.relay, node]));
  const viewerPath = [];
  if (viewerSession?.outbound.interest.some(({ prefix }) => listAncestors(track).includes(prefix))) {
    for (let node = nodes.get(viewerSession.relay); node; node = nodes.get(node.parent)) viewerPath.unshift(node);
  }
  const selectedRelay = getElement("relay").selectedIndex;
  map.drawMap({ tree, viewerPath, stoppedRelays, selectedRelay });

  const subscriberCount = tree.reduce((sum, node) => sum + node.subscriber_count, 0);
  setTexts({ "tree-summary": `${formatCount(tree.length, "relay")}, ${formatCount(subscriberCount, "subscriber")}` });
  getElement("kill").hidden = stoppedRelays.includes(selectedRelay);
  getElement("restart").hidden = !getElement("kill").hidden;
  getElement("relay-link").href = `http://${layout.relays[selectedRelay].admin_address}/`;

  // Replacing unchanged buttons would lose the focus, and a click that is in progress.
  const hops = getElement("hops");
  const hopIds = viewerPath.map(({ relay }) => layout.relays[relay].id);
  if (hops.textContent === hopIds.join("")) return;
  const createHop = ({ relay }, index) => createElement("button", { onclick: () => selectRelay(relay) }, hopIds[index]);
  hops.replaceChildren(...viewerPath.map(createHop));
}

function selectRelay(index) {
  getElement("relay").selectedIndex = index;
  renderMesh();
}

function setRelayRunning(isRunning) {
  runTask("action", () => putJson(`/api/relays/${getElement("relay").selectedIndex}`, { is_running: isRunning }));
}

async function updateViewer() {
  if (phase !== "playing") return;
  const url = `/api/viewers/${getElement("viewer").selectedIndex}`;
  viewerSession = await getJson(url);
  const { interest = [], route_count = 0, payload_bytes = 0 } = viewerSession?.outbound ?? {};
  const rate = meters.viewer.updateRates([[url, payload_bytes]])[url];
  setTexts({
    interest: interest[0]?.prefix ?? (viewerSession ? "no interest" : "not connected"),
    "viewer-summary": `${formatCount(route_count, "track")}, ${formatBitRate(rate)}`,
  });
  renderViewerControls();
}

function renderViewerControls() {
  const prefix = viewerSession?.outbound.interest[0]?.prefix;
  // A narrower prefix is one segment closer to the selected track.
  const ancestors = listAncestors(track);
  const narrower = ancestors.includes(prefix) && ancestors[ancestors.indexOf(prefix) + 1];
  const wider = prefix && listAncestors(prefix).at(-2);
  const edits = { watch: [track], widen: wider && [wider], narrow: narrower && [narrower], stop: prefix && [] };
  for (const [id, prefixes] of Object.entries(edits)) {
    getElement(id).disabled = !prefixes;
    getElement(id).onclick = () => setInterest(prefixes);
  }
}

function setInterest(prefixes) {
  runTask("action", () => putJson(`/api/viewers/${getElement("viewer").selectedIndex}`, { prefixes }));
}
