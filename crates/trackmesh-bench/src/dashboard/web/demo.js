// The demo's page: polls the replay, renders it, and sends the controls' actions.

import { MeshMap } from "./mesh-map.js";
import { drawChart } from "./shared/chart.js";
import { createElement, getElement, setTexts } from "./shared/dom.js";
import { formatBitRate, formatCompact, formatCount, formatDuration } from "./shared/format.js";
import { RateMeter, getJson, putJson, runTask, startPolling } from "./shared/http.js";
import { TrackBrowser, listAncestors } from "./shared/track-browser.js";

const CHART_SECONDS = 60;

const layout = await getJson("/api/layout");
const map = new MeshMap(getElement("map"), layout, selectRelay);
const browser = new TrackBrowser(getElement("browser"), "/v1/listing", (path, isTrack) => isTrack && selectTrack(path));
const meters = { mesh: new RateMeter(), viewer: new RateMeter() };
let stoppedRelays = [];
let track = null;
/** `{ relay, parent, subscriber_count }` for each relay that receives `track`. */
let tree = [];
/** `{ relay, outbound }` of the selected viewer; null while it has no session. */
let viewerSession = null;

getElement("viewer").append(...layout.viewers.map((viewer) => new Option(viewer.name)));
getElement("relay").append(...layout.relays.map((relay) => new Option(relay.id)));
getElement("relay").onchange = window.onresize = renderMesh;
getElement("kill").onclick = () => setRelayRunning(false);
getElement("restart").onclick = () => setRelayRunning(true);
startPolling(updateProgress, () => 1000);
startPolling(updateViewer, () => 400);
// Reading a tree costs one request for each of its relays.
startPolling(updateTree, () => 300 + 2 * tree.length);

async function updateProgress() {
  const progress = await getJson("/api/progress");
  const rates = meters.mesh.updateRates([["frames", progress.frames_delivered]]);
  // The newest seconds lack their slowest samples, so their percentiles are too low.
  const seconds = progress.black_screen.filter(({ second }) => second + 2 <= progress.elapsed_ms / 1000);
  const latest = seconds.at(-1);
  stoppedRelays = progress.stopped_relays;
  setTexts({
    "relay-count": `${layout.relays.length - stoppedRelays.length} / ${layout.relays.length}`,
    "frame-rate": formatCompact(rates.frames),
    "black-screen": latest ? formatDuration(latest.p99_ms) : "–",
    "gap-count": progress.gap_count.toLocaleString("en"),
    "time-left": `${Math.max(0, Math.round((progress.duration_ms - progress.elapsed_ms) / 1000))} s`,
  });

  const listPoints = (field) => seconds.map((entry) => [entry.second, entry[field]]);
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

function selectTrack(path) {
  [track, tree] = [path, []];
  setTexts({ track });
  renderViewerControls();
}

/** Selects a track that one relay sends to many peers. Listing `/` would load the whole mesh. */
async function selectPopularTrack() {
  const tracks = await getJson("/v1/tracks");
  const [popular] = tracks.sort((first, second) => second.downstreams.length - first.downstreams.length);
  if (!popular) return;
  await browser.openPrefix(listAncestors(popular.path).at(-2));
  selectTrack(popular.path);
}

async function updateTree() {
  if (track === null) return selectPopularTrack();
  const requestedTrack = track;
  const nodes = await getJson("/api/tree", { track });
  if (requestedTrack === track) tree = nodes;
  renderMesh();
}

function renderMesh() {
  const nodes = new Map(tree.map((node) => [node.relay, node]));
  const viewerPath = [];
  if (viewerSession?.outbound.interest.some(({ prefix }) => track && listAncestors(track).includes(prefix))) {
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
  const ancestors = track ? listAncestors(track) : [];
  const narrower = ancestors.includes(prefix) && ancestors[ancestors.indexOf(prefix) + 1];
  const wider = prefix && listAncestors(prefix).at(-2);
  const edits = { watch: track && [track], widen: wider && [wider], narrow: narrower && [narrower], stop: prefix && [] };
  for (const [id, prefixes] of Object.entries(edits)) {
    getElement(id).disabled = !prefixes;
    getElement(id).onclick = () => setInterest(prefixes);
  }
}

function setInterest(prefixes) {
  runTask("action", () => putJson(`/api/viewers/${getElement("viewer").selectedIndex}`, { prefixes }));
}
