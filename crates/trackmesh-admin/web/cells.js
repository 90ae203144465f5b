// Table cells that several panels have.

import { createElement } from "./shared/dom.js";
import { formatDuration } from "./shared/format.js";

/** The lag at which the relay gives a link the state `lagging`. */
const LAGGING_THRESHOLD_MS = 500;
const STATE_TONES = { up: "accent", live: "accent", held: "secondary", ended: "secondary", pending: "warning", lagging: "warning" };

export function createBadge(tone, text) {
  return createElement("span", { className: `badge ${tone}` }, text);
}

/** Returns the badge for the state of a link or a track. */
export function createStateBadge(state) {
  return createBadge(STATE_TONES[state] ?? "danger", state);
}

export function createLagCell(lagMs) {
  return lagMs < LAGGING_THRESHOLD_MS ? formatDuration(lagMs) : createBadge("danger", formatDuration(lagMs));
}

/** Returns how late the slowest of `routes` gets `track`, including the wait at earlier hops. */
export function computeTrackLag(track, routes) {
  return track.queue_delay_ms + routes.reduce((worst, route) => Math.max(worst, route.lag_ms), 0);
}
