// The links with other relays, including those that are down.

import { createLagCell, createStateBadge } from "./cells.js";
import { getElement, renderTable, setTexts } from "./shared/dom.js";
import { formatBitRate, formatCount, formatDuration } from "./shared/format.js";
import { computePollDelay, getJson, startPolling } from "./shared/http.js";

const COLUMNS = [
  { title: "Relay", className: "path", getCell: (link) => link.peer },
  { title: "State", getCell: (link) => createStateBadge(link.state) },
  { title: "Up or down for", className: "number", getCell: (link) => formatDuration(link.duration_ms) },
  ...createTrafficColumns("inbound", "Received"),
  ...createTrafficColumns("outbound", "Sent"),
];
const DOWN_COLUMNS = [...COLUMNS.slice(0, 3), { className: "reason", colSpan: 6, getCell: (link) => link.reason }];

startPolling(updateLinks, computePollDelay);

async function updateLinks() {
  const links = await getJson("/v1/links");
  const upCount = links.filter((link) => link.state === "up").length;
  setTexts({ "link-summary": `${upCount} of ${formatCount(links.length, "link")} healthy` });
  renderTable(getElement("links"), COLUMNS, links, "No link with another relay.", {
    getKey: (link) => link.peer,
    getColumns: (link) => (link.state === "down" ? DOWN_COLUMNS : COLUMNS),
  });
}

function createTrafficColumns(direction, rateTitle) {
  const formatContent = ({ prefix, ratio }) => `${prefix} (${Math.round(100 * ratio)}%)`;
  return [
    { title: rateTitle, className: "number", getCell: (link) => formatBitRate(link[direction].bits_per_second / 8) },
    { title: "Lag", className: "number", getCell: (link) => createLagCell(link[direction].lag_ms) },
    { title: "Main content", className: "path", getCell: (link) => link[direction].content.map(formatContent).join("\n") },
  ];
}
