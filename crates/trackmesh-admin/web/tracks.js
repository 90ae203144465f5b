// The tracks within the selected prefix: those of the mesh, and those that the relay carries.

import { computeTrackLag, createLagCell, createStateBadge } from "./cells.js";
import { createPager, getElement, renderTable, setTexts, updateChildren } from "./shared/dom.js";
import { formatBytes, formatCount, formatDuration } from "./shared/format.js";
import { computePollDelay, getJson, runTask, startPolling } from "./shared/http.js";
import { TrackBrowser } from "./shared/track-browser.js";
import { setTracedPath } from "./trace.js";

const PAGE_LENGTH = 200;

const COLUMNS = [
  { title: "Track", className: "path", getCell: (track) => track.path },
  { title: "From", className: "path", getCell: (track) => [...new Set(track.upstreams.map((route) => route.peer))].join("\n") },
  { title: "State", getCell: (track) => createStateBadge(track.is_ended ? "ended" : track.state) },
  { title: "Source priority", className: "number", getCell: (track) => track.source_priority },
  { title: "Priority", className: "number", getCell: (track) => track.priority },
  { title: "Receivers", className: "number", getCell: (track) => new Set(track.downstreams.map((route) => route.session)).size },
  { title: "Records", className: "number", getCell: (track) => track.head_seq },
  { title: "Idle", className: "number", getCell: (track) => formatDuration(track.idle_ms) },
  { title: "Worst lag", className: "number", getCell: (track) => createLagCell(computeTrackLag(track, track.downstreams)) },
  { title: "Cached", className: "number", getCell: (track) => formatBytes(track.cached_bytes) },
];

const browser = new TrackBrowser(getElement("browser"), "/v1/listing", selectPath);
let selection = { prefix: "/", search: "", offset: 0 };

getElement("prefix-form").onsubmit = (event) => {
  event.preventDefault();
  runTask(browser, listEnteredPrefix);
};
startPolling(updateTracks, computePollDelay);
// A listing also loads other relays.
startPolling(() => browser.refreshListing(), (durationMs) => 3 * computePollDelay(durationMs));

async function listEnteredPrefix() {
  const [prefix, search] = [getElement("prefix").value, getElement("search").value.trim()];
  const children = await browser.openPrefix(prefix, search);
  const countSegments = (path) => path.split("/").filter(Boolean).length;
  const isTrack = children.some((child) => countSegments(child.path) === countSegments(prefix));
  const isUnknown = children.length === 0 && search === "" && countSegments(prefix) > 0;
  await selectPath(prefix, isTrack || isUnknown);
}

function selectPath(path, shouldTrace) {
  getElement("prefix").value = path;
  setTracedPath(shouldTrace ? path : null);
  return selectPage({ prefix: path, search: browser.search, offset: 0 });
}

function selectPage(newSelection) {
  selection = newSelection;
  return runTask(updateTracks, updateTracks);
}

async function updateTracks() {
  const requestedSelection = selection;
  const tracks = await getJson("/v1/tracks", { ...selection, limit: PAGE_LENGTH + 1 });
  if (requestedSelection !== selection) return;
  const { prefix, search, offset } = selection;
  const hasMore = tracks.splice(PAGE_LENGTH).length > 0;
  const isPartial = tracks.length > 0 && (hasMore || offset > 0);
  const range = isPartial ? `tracks ${offset + 1} to ${offset + tracks.length}` : formatCount(tracks.length, "track");
  setTexts({ "track-summary": `${range} within ${prefix}${search && ` containing “${search}”`}` });
  const pager = createPager(offset, PAGE_LENGTH, hasMore, (offset) => selectPage({ ...selection, offset }));
  updateChildren(getElement("track-pager"), pager);
  renderTable(getElement("tracks"), COLUMNS, tracks, "No track.", { getKey: (track) => `${track.epoch} ${track.path}` });
}
