// Plays one broadcast on one canvas: one video rendition at a time, and optionally its audio.

import { PRIORITY } from "@moq/hang/catalog";

import { PROBING_LATENCY_MS } from "./adaptation.js";
import { AudioOutput } from "./audio.js";
import { Clock } from "./clock.js";
import { Feed, METER_WINDOW_MS } from "./feed.js";
import { VideoOutput } from "./video.js";

const [PROBE_PRIORITY, PREVIEW_PRIORITY] = [PRIORITY.video - 10, PRIORITY.video - 20];
const MAX_PROBE_OFFSET_MS = 70;

/** A catalog's updates of the rate and the jitter need no new subscription. */
function isSameRendition(first, second) {
  const identify = (rendition) => JSON.stringify([rendition?.name, rendition?.config.codec, rendition?.config.description]);
  return identify(first) === identify(second);
}

export class View {
  /** In ascending order. */
  renditions = [];
  /** The name of the rendition that the viewer has chosen, if any. */
  fixedRendition;
  #audioRendition;
  #audioContext;
  /** The feed that is playing, or that takes over at its next group. */
  #feed;
  /** `{ feed, lag }`: a higher rendition on trial, and the greatest lag of the current one before it. */
  #probe;
  /** The greatest lag in the previous window and in this one, which has the index `windowIndex`. */
  #lagPeaks = { windowIndex: 0, values: [0, 0] };

  /** Without `adaptation` it is a preview, at the lowest rendition. `onEnd(error)` is called if a track fails or ends. */
  constructor({ catalog, canvas, adaptation, resumeTimestamp, onEnd }) {
    Object.assign(this, { catalog, adaptation, onEnd });
    this.clock = new Clock(resumeTimestamp);
    this.video = new VideoOutput(canvas, resumeTimestamp);
    this.video.onFrameDecoded = () => this.#advanceOutputs();
  }

  close() {
    this.isClosed = true;
    for (const part of [this.#probe?.feed, this.video, this.audio]) part?.close();
  }

  /** Plays the audio on `context`, or unsubscribes from it. */
  setAudioContext(context) {
    this.#audioContext = context;
    const rendition = context && this.#audioRendition;
    if (isSameRendition(rendition, this.audio?.feed.rendition)) return;
    this.audio?.close();
    this.clock.removeKind("audio");
    const feed = rendition && new Feed(this.catalog.broadcast, rendition, PRIORITY.audio, this);
    this.audio = feed && new AudioOutput(context, feed, () => this.clock.getPosition());
  }

  /** Must be called for each frame of the display. */
  advance() {
    this.#applyCatalog();
    this.#advanceOutputs();
    if (this.#feed) this.#updateRendition();
  }

  handleFrame(feed, timestamp) {
    if (feed !== this.#probe?.feed) this.clock.recordArrival(feed === this.audio?.feed ? "audio" : "video", timestamp);
    if (this.video.timestamp === -Infinity) this.#advanceOutputs();
  }

  handleRestart() {
    this.clock = new Clock();
    this.video.restart();
    this.audio?.restart();
  }

  handleEnd(feed, error) {
    feed.close();
    if (feed === this.#feed || feed === this.audio?.feed) this.onEnd(error);
  }

  #applyCatalog() {
    const { video = [], audio = [] } = this.catalog.renditions ?? {};
    if (video === this.renditions) return;
    [this.renditions, this.#audioRendition] = [video, audio[0]];
    if (video.length > 0 && !video.some((other) => isSameRendition(other, this.#feed?.rendition))) {
      this.#replaceFeed(this.#findFixedRendition() ?? this.adaptation.chooseRendition(video));
    }
    this.setAudioContext(this.#audioContext);
  }

  #advanceOutputs() {
    if (this.isClosed) return;
    const position = this.clock.getPosition();
    this.video.advance(position);
    this.audio?.advance(position);
  }

  #findFixedRendition() {
    return this.adaptation ? this.renditions.find(({ name }) => name === this.fixedRendition) : this.renditions[0];
  }

  /** Frees the link at once. The picture continues from the old feed's frames, and then within the new one's open group. */
  #replaceFeed(rendition) {
    this.#feed?.close();
    this.#probe?.feed.close();
    this.#probe = undefined;
    this.#feed = new Feed(this.catalog.broadcast, rendition, this.adaptation ? PRIORITY.video : PREVIEW_PRIORITY, this);
    this.video.addFeed(this.#feed);
    // The buffer is empty at this moment. Shortening it later would skip frames, so it stays until the next camera.
    if (!this.#findFixedRendition() && rendition.pixels < this.renditions.at(-1).pixels) this.clock.latencyMs = PROBING_LATENCY_MS;
  }

  #updateRendition() {
    const [feed, fixed, { adaptation, renditions }] = [this.#feed, this.#findFixedRendition(), this];
    if (fixed || renditions.length === 0) {
      if (fixed && (this.#probe || !isSameRendition(fixed, feed.rendition))) this.#replaceFeed(fixed);
      return;
    }
    const [delivery, lag] = [feed.measureDelivery(), this.clock.getLiveTimestamp() - feed.newest?.end];
    if (this.#probe) return this.#updateProbe(lag);
    const peakLag = this.#updatePeakLag(lag || 0);
    const lower = adaptation.findLowerRendition(renditions, feed.rendition, delivery);
    if (lower) return this.#replaceFeed(lower);
    const higher = adaptation.findProbeRendition(renditions, feed.rendition, delivery);
    // Renditions usually start their groups together, so the open group is no burst at this moment.
    const { start, end } = feed.newest ?? {};
    if (higher && end - start < MAX_PROBE_OFFSET_MS) this.#probe = { feed: new Feed(this.catalog.broadcast, higher, PROBE_PRIORITY, this), lag: peakLag };
  }

  /** Returns the greatest recent lag, which is the jitter of the encoder and of the path. */
  #updatePeakLag(lag) {
    const [peaks, windowIndex] = [this.#lagPeaks, Math.floor(performance.now() / (METER_WINDOW_MS / 2))];
    if (windowIndex !== peaks.windowIndex) [peaks.windowIndex, peaks.values] = [windowIndex, [peaks.values[1], 0]];
    peaks.values[1] = Math.max(peaks.values[1], lag);
    return Math.max(...peaks.values);
  }

  #updateProbe(lag) {
    const { feed } = this.#probe;
    const hasSucceeded = this.adaptation.judgeProbe(feed, lag - this.#probe.lag);
    if (hasSucceeded === undefined) return;
    this.#probe = undefined;
    if (!hasSucceeded) {
      this.#feed.restartMeter();
      return feed.close();
    }
    // The old rendition runs until the new one starts a group.
    this.#feed = feed;
    feed.setPriority(PRIORITY.video);
    this.video.addFeed(feed, this.clock.getPosition());
  }
}
