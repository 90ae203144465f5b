// The sessions with relays and clients, and their interest.

import { createBadge } from "./cells.js";
import { createElement, getElement, renderTable, setTexts } from "./shared/dom.js";
import { formatBitRate, formatCount, formatDuration } from "./shared/format.js";
import { RateMeter, computePollDelay, getJson, startPolling } from "./shared/http.js";
import { listAncestors } from "./shared/track-browser.js";

const MAX_ROWS = 200;
const COLLAPSED_PREFIX_COUNT = 2;

const COLUMNS = [
  { title: "Peer", className: "path", getCell: (session) => session.peer },
  { title: "State", getCell: createSessionBadge },
  { title: "Uptime", className: "number", getCell: (session) => formatDuration(session.uptime_ms) },
  ...createDirectionColumns("inbound", "This relay's interest", "Received"),
  ...createDirectionColumns("outbound", "Peer's interest", "Sent"),
  { title: "Subject and token id", className: "path", getCell: (session) => listTokenFields(session).join("\n") },
];

const meters = { inbound: new RateMeter(), outbound: new RateMeter() };
/** The ids of the sessions that show all their prefixes. */
const expandedIds = new Set();
let sessions = [];

getElement("session-filter").oninput = renderSessions;
startPolling(updateSessions, computePollDelay);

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
  const coveringPrefixes = filter.startsWith("/") ? listAncestors(filter) : [];
  const isMatch = (prefix) => prefix.includes(filter) || coveringPrefixes.includes(prefix);
  const matches = sessions.filter(
    (session) =>
      [session.peer, ...listTokenFields(session)].some((text) => text.includes(filter)) ||
      [session.inbound, session.outbound].some(({ prefixes }) => prefixes.some(isMatch)),
  );
  const suffix = matches.length > MAX_ROWS ? `; the first ${MAX_ROWS} are shown` : "";
  setTexts({ "session-summary": `${matches.length.toLocaleString("en")} of ${formatCount(sessions.length, "session")}${suffix}` });
  renderTable(getElement("sessions"), COLUMNS, matches.slice(0, MAX_ROWS), "No session.", { getKey: (session) => session.id });
}

function listTokenFields({ subject, token_id }) {
  return [subject, token_id].filter(Boolean);
}

function createSessionBadge({ is_usable, kind }) {
  return is_usable ? createBadge(kind === "relay" ? "accent" : "secondary", kind) : createBadge("danger", `${kind}, silent`);
}

function createDirectionColumns(direction, interestTitle, rateTitle) {
  return [
    { title: interestTitle, className: "path", getCell: (session) => createPrefixList(session.id, session[direction].prefixes) },
    { title: "Routes", className: "number", getCell: (session) => session[direction].route_count },
    { title: rateTitle, className: "number", getCell: (session) => formatBitRate(session[direction].rate) },
  ];
}

function createPrefixList(sessionId, prefixes) {
  const isExpanded = expandedIds.has(sessionId);
  const shownPrefixes = isExpanded ? prefixes : prefixes.slice(0, COLLAPSED_PREFIX_COUNT);
  const toggleList = () => {
    if (!expandedIds.delete(sessionId)) expandedIds.add(sessionId);
    renderSessions();
  };
  const children = [createElement("div", { className: "prefixes" }, shownPrefixes.join("\n"))];
  if (prefixes.length > COLLAPSED_PREFIX_COUNT) {
    const label = isExpanded ? "show fewer" : `and ${prefixes.length - shownPrefixes.length} more`;
    children.push(createElement("button", { className: "link", onclick: toggleList }, label));
  }
  return createElement("div", {}, ...children);
}
