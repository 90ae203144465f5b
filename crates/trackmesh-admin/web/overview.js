// The relay's readiness, totals and charts.

import { drawChart } from "./shared/chart.js";
import { getElement, setTexts } from "./shared/dom.js";
import { formatBitRate, formatBytes, formatCompact, formatDuration } from "./shared/format.js";
import { RateMeter, getJson, startPolling } from "./shared/http.js";

const POLL_DELAY_MS = 1000;
/** Peers close their sessions with a relay that is silent for this long. */
const TIMEOUT_MS = 2000;
const HISTORY_SECONDS = 120;

/** For each period of uninterrupted readings, its samples of `{ seconds, rates }`. The oldest is first. */
let periods = [];
let meter;
/** That of the previous reading, or null if it failed. */
let previousUptimeMs = null;

startPolling(updateOverview, () => POLL_DELAY_MS);

async function updateOverview() {
  try {
    const relay = await getJson("/v1/relay", {}, TIMEOUT_MS);
    renderFigures(relay, recordRates(relay));
    renderReadiness(relay.is_ready ? "accent" : "warning", relay.is_ready ? "ready" : `not ready: ${relay.unready_reason}`);
  } catch (error) {
    previousUptimeMs = null;
    renderReadiness("danger", "unknown");
    throw error;
  } finally {
    document.body.classList.toggle("stale", previousUptimeMs === null);
    drawRateChart("payload-chart", "payload_bytes", formatBitRate);
    drawRateChart("frame-chart", "frames", formatCompact);
  }
}

/** Returns the rates since the previous reading, or null after a failure, a restart or a time in which the page was hidden. */
function recordRates({ counters, uptime_ms }) {
  const elapsedMs = uptime_ms - (previousUptimeMs ?? Infinity);
  const seconds = performance.now() / 1000;
  previousUptimeMs = uptime_ms;
  if (elapsedMs < 0 || elapsedMs > POLL_DELAY_MS + TIMEOUT_MS) {
    meter = new RateMeter();
    meter.updateRates(Object.entries(counters));
    periods = [...periods.filter((samples) => samples.at(-1)?.seconds > seconds - HISTORY_SECONDS), []];
    return null;
  }
  const rates = meter.updateRates(Object.entries(counters));
  periods.push([...periods.pop().slice(-HISTORY_SECONDS), { seconds, rates }]);
  return rates;
}

function renderReadiness(tone, readiness) {
  getElement("readiness").className = `badge ${tone}`;
  setTexts({ readiness });
}

function renderFigures(relay, rates) {
  const formatRate = (key, format) => (rates ? format(rates[key]) : "–");
  const security = relay.certificate_expiry
    ? `certificate expires ${new Date(relay.certificate_expiry * 1000).toISOString().slice(0, 10)}`
    : "no TLS";
  document.title = `${relay.id} · trackmesh`;
  setTexts({
    "relay-id": relay.id,
    identity: `${relay.listen_address} · ${security} · v${relay.version}`,
    uptime: `· up ${formatDuration(relay.uptime_ms)}`,
    warnings: relay.warnings.map((warning) => `Warning: ${warning}.`).join("\n"),
    "relay-count": relay.gauges.relay_sessions.toLocaleString("en"),
    "client-count": relay.gauges.client_sessions.toLocaleString("en"),
    "track-count": relay.gauges.tracks.toLocaleString("en"),
    "receive-rate": formatRate("payload_bytes_received", formatBitRate),
    "send-rate": formatRate("payload_bytes_sent", formatBitRate),
    "edit-rate": formatRate("edits_received", formatCompact),
    "cache-size": formatBytes(relay.gauges.cache_bytes),
  });
}

function drawRateChart(id, counterName, formatY) {
  const now = performance.now() / 1000;
  const listLines = (color, key) =>
    periods.map((samples) => ({ color, points: samples.map(({ seconds, rates }) => [seconds - now, rates[key]]) }));
  const series = [...listLines("accent", `${counterName}_sent`), ...listLines("secondary", `${counterName}_received`)];
  drawChart(getElement(id), { series, minX: -HISTORY_SECONDS, maxX: 0, formatX: (x) => `${x} s`, formatY });
}
