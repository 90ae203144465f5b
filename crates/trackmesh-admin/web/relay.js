// The page of one relay.

import { drawChart } from "./shared/chart.js";
import { createElement, getElement, renderTable, setTexts } from "./shared/dom.js";
import { formatBitRate, formatBytes, formatCompact, formatCount, formatDuration } from "./shared/format.js";
import { RateMeter, getJson, runTask, startPolling } from "./shared/http.js";
import { TrackBrowser } from "./shared/track-browser.js";

const POLL_DELAY_MS = 1000;
const HISTORY_SECONDS = 120;
const MAX_ROWS = 200;
const MAX_PREFIXES_PER_CELL = 2;
const TRACK_STATE_COLORS = { live: "accent", held: "secondary", ended: "secondary", pending: "warning", stalled: "danger" };

const SESSION_COLUMNS = [
  { title: "Peer", className: "path", getCell: (session) => session.peer },
  { title: "State", getCell: createSessionBadge },
  { title: "Uptime", className: "number", getCell: (session) => formatDuration(session.uptime_ms) },
  ...createDirectionColumns("inbound", "This relay's interest", "Received"),
  ...createDirectionColumns("outbound", "Peer's interest", "Sent"),
];

const TRACK_COLUMNS = [
  { title: "Track", className: "path", getCell: (track) => track.path },
  { title: "From", className: "path", getCell: (track) => track.upstreams.map((route) => route.peer).join("\n") },
  { title: "State", getCell: createTrackBadge },
  { title: "Source priority", className: "number", getCell: (track) => track.source_priority },
  { title: "Priority", className: "number", getCell: (track) => track.priority },
  { title: "Receivers", className: "number", getCell: (track) => track.downstreams.length },
  { title: "Records", className: "number", getCell: (track) => track.head_seq },
  { title: "Idle", className: "number", getCell: (track) => formatDuration(track.idle_ms) },
  { title: "Worst lag", className: "number", getCell: (track) => formatDuration(findWorstLag(track)) },
  { title: "Cached", className: "number", getCell: (track) => formatBytes(track.cached_bytes) },
];

const meters = { relay: new RateMeter(), inbound: new RateMeter(), outbound: new RateMeter() };
const browser = new TrackBrowser(getElement("browser"), "/v1/listing", selectPrefix);
/** Samples of `{ seconds, rates }`, oldest first. */
let rateHistory = [];
let sessions = [];
let selectedPrefix = "/";

getElement("session-filter").oninput = renderSessions;
getElement("prefix-form").onsubmit = (event) => {
  event.preventDefault();
  const prefix = getElement("prefix").value;
  runTask(browser, () => browser.openPrefix(prefix).then(() => selectPrefix(prefix)));
};
startPolling(updateRelay, () => POLL_DELAY_MS);
startPolling(updateTracks, () => POLL_DELAY_MS);
// Listing sessions pauses the relay for a time that grows with their number.
startPolling(updateSessions, () => POLL_DELAY_MS + 5 * sessions.length);

async function updateRelay() {
  const relay = await getJson("/v1/relay");
  const rates = meters.relay.updateRates(Object.entries(relay.counters));
  const security = relay.certificate_expiry
    ? `certificate expires ${new Date(relay.certificate_expiry * 1000).toISOString().slice(0, 10)}`
    : "no TLS";
  document.title = `${relay.id} · trackmesh`;
  getElement("readiness").className = relay.is_ready ? "badge accent" : "badge warning";
  setTexts({
    "relay-id": relay.id,
    readiness: relay.is_ready ? "ready" : "not ready",
    summary: `${relay.listen_address} · up ${formatDuration(relay.uptime_ms)} · ${security} · v${relay.version}`,
    "relay-count": relay.gauges.relay_sessions.toLocaleString("en"),
    "client-count": relay.gauges.client_sessions.toLocaleString("en"),
    "track-count": relay.gauges.tracks.toLocaleString("en"),
    "receive-rate": formatBitRate(rates.payload_bytes_received),
    "send-rate": formatBitRate(rates.payload_bytes_sent),
    "edit-rate": formatCompact(rates.edits_received),
    "cache-size": formatBytes(relay.gauges.cache_bytes),
  });
  rateHistory = [...rateHistory.slice(-HISTORY_SECONDS), { seconds: performance.now() / 1000, rates }];
  drawRateChart("payload-chart", "payload_bytes", formatBitRate);
  drawRateChart("frame-chart", "frames", formatCompact);
}

function drawRateChart(id, counterName, formatY) {
  const now = rateHistory.at(-1).seconds;
  // The first sample has no earlier total, so it has no rate.
  const listPoints = (key) => rateHistory.slice(1).map(({ seconds, rates }) => [seconds - now, rates[key]]);
  const series = [
    { color: "accent", points: listPoints(`${counterName}_sent`) },
    { color: "secondary", points: listPoints(`${counterName}_received`) },
  ];
  drawChart(getElement(id), { series, minX: -HISTORY_SECONDS, maxX: 0, formatX: (x) => `${x} s`, formatY });
}

async function updateSessions() {
  sessions = await getJson("/v1/sessions");
  for (const direction of ["inbound", "outbound"]) {
    const rates = meters[direction].updateRates(sessions.map((session) => [session.id, session[direction].payload_bytes]));
    for (const session of sessions) {
      session[direction].rate = rates[session.id];
      session[direction].prefixes = [...new Set(session[direction].interest.map((entry) => entry.prefix))].sort();
    }
  }
  const getRank = (session) => (session.is_usable ? 2 : 0) + (session.kind === "relay" ? 0 : 1);
  sessions.sort((first, second) => getRank(first) - getRank(second) || first.id - second.id);
  renderSessions();
}

function renderSessions() {
  const filter = getElement("session-filter").value.trim();
  const matches = sessions.filter(({ peer, inbound, outbound }) =>
    [peer, ...inbound.prefixes, ...outbound.prefixes].some((text) => text.includes(filter)),
  );
  const rows = matches.slice(0, MAX_ROWS);
  setTexts({ "session-summary": `${rows.length} of ${formatCount(sessions.length, "session")}` });
  renderTable(getElement("sessions"), SESSION_COLUMNS, rows, "No session.");
}

function createSessionBadge({ is_usable, kind }) {
  if (!is_usable) return createElement("span", { className: "badge danger" }, `${kind}, silent`);
  return createElement("span", { className: kind === "relay" ? "badge accent" : "badge secondary" }, kind);
}

function createDirectionColumns(direction, interestTitle, rateTitle) {
  return [
    { title: interestTitle, className: "path", getCell: (session) => formatPrefixes(session[direction].prefixes) },
    { title: "Routes", className: "number", getCell: (session) => session[direction].route_count },
    { title: rateTitle, className: "number", getCell: (session) => formatBitRate(session[direction].rate) },
  ];
}

function formatPrefixes(prefixes) {
  const lines = prefixes.slice(0, MAX_PREFIXES_PER_CELL);
  if (prefixes.length > lines.length) lines.push(`and ${prefixes.length - lines.length} more`);
  return lines.join("\n");
}

async function selectPrefix(prefix) {
  selectedPrefix = getElement("prefix").value = prefix;
  await updateTracks();
}

async function updateTracks() {
  const prefix = selectedPrefix;
  const tracks = await getJson("/v1/tracks", { prefix, limit: MAX_ROWS });
  if (prefix !== selectedPrefix) return;
  const count = tracks.length === MAX_ROWS ? `the first ${MAX_ROWS} tracks` : formatCount(tracks.length, "track");
  setTexts({ "track-summary": `${count} within ${prefix}` });
  renderTable(getElement("tracks"), TRACK_COLUMNS, tracks, "No session receives or publishes a track here.");
}

function createTrackBadge(track) {
  const state = track.is_ended ? "ended" : track.state;
  return createElement("span", { className: `badge ${TRACK_STATE_COLORS[state]}` }, state);
}

function findWorstLag(track) {
  return track.downstreams.reduce((worst, route) => Math.max(worst, route.lag_ms), 0);
}
