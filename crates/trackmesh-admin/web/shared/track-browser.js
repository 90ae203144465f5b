// Browses the mesh's live tracks, one level of the path tree at a time.

import { createElement } from "./dom.js";
import { formatCount } from "./format.js";
import { getJson, runTask } from "./http.js";

const collator = new Intl.Collator("en", { numeric: true });

/** Returns `/`, each further ancestor of `path`, and `path`. */
export function listAncestors(path) {
  const segments = path.split("/").filter(Boolean);
  return ["/", ...segments.map((_, index) => `/${segments.slice(0, index + 1).join("/")}`)];
}

function getLastSegment(path) {
  return path.split("/").at(-1) || "/";
}

export class TrackBrowser {
  #container;
  #listingUrl;
  #onSelect;
  #requestedPrefix;

  /** `onSelect(path, isTrack)` is called when a prefix or a track is clicked. */
  constructor(container, listingUrl, onSelect) {
    this.#container = container;
    this.#listingUrl = listingUrl;
    this.#onSelect = onSelect;
  }

  /** Lists the children of `prefix`, and returns them. */
  async openPrefix(prefix) {
    this.#requestedPrefix = prefix;
    const listing = await getJson(this.#listingUrl, { prefix });
    const children = listing.children.sort((first, second) => collator.compare(first.path, second.path));
    if (prefix !== this.#requestedPrefix) return children;

    const omittedCount = listing.child_count - children.length;
    const summary = formatCount(listing.track_count, "track") + (omittedCount ? `, ${omittedCount} not shown` : "");
    const ancestors = listAncestors(prefix).map((path) => this.#createButton(path, false));
    this.#container.replaceChildren(
      createElement("nav", { className: "breadcrumbs" }, ...ancestors, createElement("span", {}, summary)),
      createElement("div", { className: "entries" }, ...children.map((child) => this.#createEntry(child, prefix))),
    );
    return children;
  }

  #createEntry({ path, is_track, track_count }, prefix) {
    // A track that has descendants opens as a prefix, and is then listed among its own children.
    const isTrack = is_track && (track_count === 1 || path === prefix);
    const button = this.#createButton(path, isTrack);
    if (isTrack) button.className = "track";
    else button.append(createElement("small", {}, track_count.toLocaleString("en")));
    return button;
  }

  #createButton(path, isTrack) {
    const selectPath = async () => {
      if (!isTrack) await this.openPrefix(path);
      await this.#onSelect(path, isTrack);
    };
    return createElement("button", { title: path, onclick: () => runTask(this, selectPath) }, getLastSegment(path));
  }
}
