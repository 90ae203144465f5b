// The selected track's diagnosis, hops and sources, as `trackmesh trace` gives them.

import { createLagCell, createStateBadge } from "./cells.js";
import { getElement, renderTable, setTexts } from "./shared/dom.js";
import { formatDuration } from "./shared/format.js";
import { getJson, runTask, startPolling } from "./shared/http.js";

const POLL_DELAY_MS = 2000;
const DIAGNOSIS_TONES = { flowing: "accent", tracing: "secondary", prefix: "warning", not_requested: "warning", admin_unreachable: "warning" };

const HOP_COLUMNS = [
  { title: "Relay", className: "path", getCell: (hop) => hop.relay },
  { title: "Upstream", className: "path", getCell: (hop) => hop.upstream ?? "–" },
  { title: "Interest", className: "path", getCell: (hop) => hop.interest ?? "–" },
  { title: "Idle", className: "number", getCell: ({ track }) => (track ? formatDuration(track.idle_ms) : "–") },
  { title: "Downstream", className: "path", getCell: (hop) => hop.downstream?.peer ?? "–" },
  {
    title: "Lag so far",
    className: "number",
    getCell: ({ lagMs }) => (lagMs === undefined ? "–" : createLagCell(lagMs)),
  },
];

const SOURCE_COLUMNS = [
  { title: "Source", className: "path", getCell: (source) => source.publisher },
  { title: "Origin", className: "path", getCell: (source) => source.relay },
  { title: "State", getCell: (source) => createStateBadge(source.state) },
  { title: "Selected", getCell: (source) => (source.is_selected ? "yes" : "no") },
  { title: "Source priority", className: "number", getCell: (source) => source.source_priority },
  { title: "Idle", className: "number", getCell: (source) => formatDuration(source.idle_ms) },
];

let tracedPath = null;

startPolling(updateTrace, () => POLL_DELAY_MS);

/** Shows the trace of `path`, or hides the panel if it is null. */
export function setTracedPath(path) {
  tracedPath = path;
  getElement("trace").hidden = path === null;
  renderTrace({ hops: [], sources: [], diagnosis: { state: "tracing" }, message: "" });
  runTask(updateTrace, updateTrace);
}

async function updateTrace() {
  const path = tracedPath;
  if (path === null) return;
  const trace = await getJson("/v1/trace", { path });
  if (path === tracedPath) renderTrace(trace);
}

/** Sets each hop's `lagMs`. Its own `queue_delay_ms` saturates, and is stale while no record arrives. */
function accumulateLags(hops) {
  let upstreamLagMs = 0;
  for (const hop of hops.toReversed().filter((hop) => hop.downstream)) {
    upstreamLagMs = hop.lagMs = Math.max(upstreamLagMs, hop.track.queue_delay_ms) + hop.downstream.lag_ms;
  }
}

function renderTrace({ hops, sources, diagnosis: { state }, message }) {
  getElement("trace-state").className = `badge ${DIAGNOSIS_TONES[state] ?? "danger"}`;
  setTexts({ "trace-state": state, "trace-path": `${tracedPath}:`, diagnosis: message });
  accumulateLags(hops);
  renderTable(getElement("trace-hops"), HOP_COLUMNS, hops, "");
  renderTable(getElement("trace-sources"), SOURCE_COLUMNS, sources, "");
  getElement("trace-sources").hidden = sources.every((source) => source.is_selected);
}
