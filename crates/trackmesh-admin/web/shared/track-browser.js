// Browses the mesh's live tracks, one level of the path tree at a time.

import { createElement, createPager, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";
import { getJson, runTask } from "./http.js";

const PAGE_LENGTH = 1000;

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
  /** Each is `{ prefix, search, offset }`. */
  #requestedQuery;
  #shownQuery;

  /** `onSelect(path, isTrack)` is called when a prefix or a track is clicked. */
  constructor(container, listingUrl, onSelect) {
    this.#container = container;
    this.#listingUrl = listingUrl;
    this.#onSelect = onSelect;
  }

  /** The text that each listed track's path contains. */
  get search() {
    return this.#shownQuery?.search ?? "";
  }

  /** Lists one page of the children of `prefix`, and returns them. */
  async openPrefix(prefix, search = this.search, offset = 0) {
    const query = (this.#requestedQuery = { prefix, search, offset });
    const listing = await this.#fetchListing(query);
    if (query === this.#requestedQuery) this.#renderListing(query, listing);
    return listing.children;
  }

  /** Lists the shown page again, which removes the tracks that have stopped. */
  async refreshListing() {
    const query = this.#shownQuery;
    if (!query) return;
    const listing = await this.#fetchListing(query);
    if (query === this.#shownQuery) this.#renderListing(query, listing);
  }

  #fetchListing(query) {
    return getJson(this.#listingUrl, { ...query, limit: PAGE_LENGTH });
  }

  #renderListing(query, { children, child_count, track_count }) {
    const { prefix, search, offset } = (this.#shownQuery = query);
    const pageCount = Math.ceil(child_count / PAGE_LENGTH);
    const summary = formatCount(track_count, "track") + (pageCount > 1 ? `, page ${offset / PAGE_LENGTH + 1} of ${pageCount}` : "");
    const ancestors = listAncestors(prefix).map((path) => this.#createButton(path, false));
    const openOffset = (offset) => runTask(this, () => this.openPrefix(prefix, search, offset));
    updateChildren(
      this.#container,
      createElement("nav", { className: "breadcrumbs" }, ...ancestors, createElement("span", {}, summary)),
      createElement("div", { className: "entries", key: `${offset} ${prefix}` }, ...children.map((child) => this.#createEntry(child, prefix))),
      createPager(offset, PAGE_LENGTH, offset + PAGE_LENGTH < child_count, openOffset),
    );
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
    const properties = { key: path, title: path, onclick: () => runTask(this, selectPath) };
    return createElement("button", properties, getLastSegment(path));
  }
}
