// The cameras below one prefix of a gateway: one session, a main picture, previews, and a position in time.

import { Path } from "@moq/net";

import { Adaptation } from "./adaptation.js";
import { Catalog } from "./catalog.js";
import { openSession } from "./connection.js";
import { View } from "./view.js";

export const MAX_PREVIEWS = 12;
/** Gateways that are all full may name each other. */
const MAX_REDIRECTS = 4;
const [MIN_RETRY_MS, MAX_RETRY_MS] = [500, 8000];
/** The live edge advances while a resumed replay connects. A connection that takes longer can skip the difference. */
const RESUME_MARGIN_MS = 400;
/** The codes of the gateway's refusals. MoQ adds 64 to those of an application. */
const REWIND_UNAVAILABLE = 64 + 12;
const CLOSE_REASONS = new Map([
  [2, "The gateway refuses the token."],
  [64 + 7, "The gateway is overloaded."],
  [64 + 8, "The gateway is full."],
  [64 + 11, "The gateway refuses a parameter of its URL."],
]);

/** Returns the gateway that `goaway` names, unless that would send the token without TLS. */
function parseRedirect(goaway, currentUrl) {
  const url = URL.canParse(goaway) && new URL(goaway.replace(/^ws/, "http"));
  return url && ["https:", currentUrl.protocol].includes(url.protocol) ? url : undefined;
}

export class Player {
  /** The sorted names of the broadcasts, below the prefix. */
  cameras = [];
  /** How far the session is behind the live edge. */
  rewindMs = 0;
  /** What the viewer should know: why there is no picture, or why the player has returned to live. */
  message = "";
  /** The view of the selected camera. */
  main;
  #adaptation = new Adaptation();
  #previews = new Map();
  /** Those of the cameras that have a view. */
  #catalogs = new Map();
  #connection;
  /** `{ timestamp, time }`: the last picture before a pause, and when that was live. */
  #pause;
  #resumeTimestamp;
  /** Resolves the wait of the connection loop. */
  #wake;
  #retryTime = 0;

  /** `findPreviewCanvas(camera)` returns the canvas of a preview, or `undefined` for none. */
  constructor({ url, prefix, camera, rewindMs, canvas, findPreviewCanvas }) {
    Object.assign(this, { url, prefix, camera, rewindMs, canvas, findPreviewCanvas });
    void this.#followGateways();
  }

  get isPaused() {
    return this.#pause !== undefined;
  }

  get transport() {
    return this.#connection?.transport;
  }

  selectCamera(camera) {
    [this.camera, this.#retryTime, this.#resumeTimestamp] = [camera, 0, undefined];
    if (this.isPaused) this.seek(performance.now() - this.#pause.time);
    this.advance();
  }

  /** Starts `rewindMs` behind the live edge, with another session. */
  seek(rewindMs, resumeTimestamp) {
    [this.rewindMs, this.#pause, this.#resumeTimestamp, this.#retryTime] = [Math.round(rewindMs), undefined, resumeTimestamp, 0];
    this.message = "";
    this.#closeSession();
  }

  /** Returns how far the picture is behind the live edge, without the jitter buffer. */
  getDelay() {
    return this.isPaused ? performance.now() - this.#pause.time : this.rewindMs;
  }

  /** Keeps the picture and closes the session. */
  pause() {
    const timestamp = Number.isFinite(this.main?.video.timestamp) ? this.main.video.timestamp : undefined;
    const bufferedMs = Math.max(this.main?.clock.getLiveTimestamp() - timestamp || 0, 0);
    this.#pause ??= { timestamp, time: performance.now() - this.rewindMs - bufferedMs };
    this.#closeSession();
  }

  resume() {
    if (this.isPaused) this.seek(this.getDelay() + RESUME_MARGIN_MS, this.#pause.timestamp);
  }

  /** Must be called for each frame of the display. It applies `fixedRendition` and `audioContext`. */
  advance() {
    this.camera ??= this.cameras[0];
    if (this.main?.catalog.hasFailed && !this.main.video.rendition) this.#handleEnd();
    const canStart = performance.now() >= this.#retryTime;
    // A replay outlasts the retraction of its broadcast, until its tracks end.
    const isRetracted = !this.cameras.includes(this.camera) && !(this.rewindMs > 0 && this.main?.video.rendition);
    if (this.main && (this.main.camera !== this.camera || isRetracted)) this.#closeMain();
    if (!this.main && canStart && this.cameras.includes(this.camera)) {
      const onEnd = (error) => this.#handleEnd(error);
      this.main = this.#createView(this.camera, { canvas: this.canvas, adaptation: this.#adaptation, resumeTimestamp: this.#resumeTimestamp, onEnd });
      this.#resumeTimestamp = undefined;
    }
    if (this.main) {
      this.main.fixedRendition = this.fixedRendition;
      this.main.setAudioContext(this.audioContext);
      this.main.advance();
    }
    this.#advancePreviews();
    this.#closeUnusedCatalogs();
  }

  #closeUnusedCatalogs() {
    for (const [camera, catalog] of this.#catalogs) {
      if (this.main?.catalog === catalog || this.#previews.get(camera)?.catalog === catalog) continue;
      catalog.close();
      this.#catalogs.delete(camera);
    }
  }

  #advancePreviews() {
    const cameras = this.cameras.slice(0, MAX_PREVIEWS).filter(this.findPreviewCanvas);
    for (const [camera, view] of this.#previews) {
      if (view.catalog.hasFailed) view.retryTime ??= performance.now() + MAX_RETRY_MS;
      if (cameras.includes(camera) && !(view.retryTime < performance.now())) continue;
      view.close();
      this.#previews.delete(camera);
    }
    for (const camera of cameras.filter((camera) => !this.#previews.has(camera))) {
      const onEnd = () => (view.retryTime = performance.now() + MAX_RETRY_MS);
      const view = this.#createView(camera, { canvas: this.findPreviewCanvas(camera), onEnd });
      this.#previews.set(camera, view);
    }
    this.#previews.forEach((view) => view.advance());
  }

  #createView(camera, options) {
    if (this.#catalogs.get(camera)?.hasFailed !== false) {
      this.#catalogs.get(camera)?.close();
      const catalog = new Catalog(this.#connection, Path.join(Path.from(this.prefix), Path.from(camera)));
      this.#catalogs.set(camera, Object.assign(catalog, { onUpdate: () => this.advance() }));
    }
    return Object.assign(new View({ catalog: this.#catalogs.get(camera), ...options }), { camera });
  }

  #handleEnd(error) {
    const hasPlayed = Number.isFinite(this.main?.video.timestamp);
    this.#closeMain();
    this.#retryTime = performance.now() + MIN_RETRY_MS;
    if (error?.code !== REWIND_UNAVAILABLE) return;
    const seconds = Math.round(this.rewindMs / 1000);
    const message = hasPlayed ? "The rest of the replay is no longer available." : `The replay does not reach back ${seconds} s, so this is live.`;
    this.seek(0);
    this.message = message;
  }

  #closeMain() {
    this.main?.close();
    this.main = undefined;
  }

  #closeSession() {
    this.#closeMain();
    this.#previews.forEach((view) => view.close());
    this.#previews.clear();
    this.#closeUnusedCatalogs();
    this.#connection?.close();
    [this.#connection, this.cameras] = [undefined, []];
    this.#wake?.({ isReplaced: true });
  }

  async #followAnnouncements(connection) {
    const announcements = connection.announced(Path.from(this.prefix));
    for (let event; (event = await announcements.next()) && connection === this.#connection; ) {
      const others = this.cameras.filter((camera) => camera !== event.path);
      this.cameras = (event.active ? [...others, event.path] : others).sort(new Intl.Collator("en", { numeric: true }).compare);
      // A retraction means another encoder, whose tracks do not continue the old ones.
      if (!event.active) this.advance();
    }
  }

  /** Runs one session on `url`, and returns why it has ended. */
  async #runSession(url) {
    const wakeUp = new Promise((resolve) => (this.#wake = resolve));
    if (this.isPaused) return wakeUp;
    const sessionUrl = new URL(url);
    sessionUrl.searchParams.delete("rewind");
    if (this.rewindMs > 0) sessionUrl.searchParams.set("rewind", `${this.rewindMs}ms`);
    const opening = openSession(sessionUrl).catch(() => ({}));
    const { connection, end, isReplaced } = await Promise.race([opening, wakeUp]);
    if (isReplaced) void opening.then((session) => session.connection?.close());
    if (!connection) return { isReplaced };
    [this.#connection, this.host, this.connectionProblem] = [connection, url.host, undefined];
    this.#followAnnouncements(connection).catch(() => {});
    const outcome = await Promise.race([wakeUp, end]);
    const wasServed = this.cameras.length > 0;
    this.#closeSession();
    return { ...outcome, wasServed };
  }

  async #followGateways() {
    for (let [url, redirectCount, retryMs] = [this.url, 0, MIN_RETRY_MS]; ; ) {
      const { isReplaced, goaway, closeCode, wasServed } = await this.#runSession(url);
      if (wasServed) [redirectCount, retryMs] = [0, MIN_RETRY_MS];
      if (isReplaced) continue;
      const nextUrl = goaway === "" ? this.url : parseRedirect(goaway, url);
      url = nextUrl ?? this.url;
      if (nextUrl && redirectCount++ < MAX_REDIRECTS) continue;
      const reason = goaway ? "No gateway has room." : CLOSE_REASONS.get(closeCode);
      this.connectionProblem = `${reason ?? `${this.url.host} is unreachable, or refuses the token or this page.`} Trying again.`;
      // The random delay spreads the viewers of a gateway that has failed.
      await new Promise((resolve) => setTimeout((this.#wake = resolve), retryMs * (0.5 + Math.random())));
      [url, redirectCount, retryMs] = [this.url, 0, Math.min(2 * retryMs, MAX_RETRY_MS)];
    }
  }
}
