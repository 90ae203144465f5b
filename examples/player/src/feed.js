// Receives one track of a broadcast, and keeps its frames until they are decoded.

import { Cmaf, Legacy, Loc } from "@moq/hang/container";
import { Hex } from "@moq/hang/util";

/** The time over which rates are measured. It is a multiple of the usual groups, which begin with a large frame. */
export const METER_WINDOW_MS = 2000;
/** The burst of the open group, and the backlog of a previous rendition, last about this long. */
const SETTLING_MS = 700;
/** The gateway abandons a group this long after the next has begun. */
const MAX_AGE_MS = 2000;
/** Bounds the frames of a page whose timers are throttled: 10 s of audio. */
const MAX_GROUPS = 500;

/** Returns the parser of the rendition's container, and the configuration of its decoder. */
function createFormat({ container, description, ...config }) {
  const decoderConfig = { ...config, description: description && Hex.toBytes(description) };
  if (container?.kind !== "cmaf") return [container?.kind === "loc" ? new Loc.Format() : new Legacy.Format(), decoderConfig];
  const init = Cmaf.decodeInitSegment(Uint8Array.from(atob(container.init), (character) => character.charCodeAt(0)));
  return [new Cmaf.Format(init), { ...decoderConfig, description: decoderConfig.description ?? init.description }];
}

export class Feed {
  /** In ascending order, each with a frame: `{ sequence, start, frames, isDone }`. Timestamps are in milliseconds. */
  groups = [];
  /** The arrival time, the size and the duration of each recent frame. */
  #samples = [];
  #firstArrival = Infinity;
  #frameDuration = 0;
  #track;

  /** `listener` has `handleFrame(feed, timestamp)`, `handleRestart()` for timestamps that go back, and `handleEnd(feed, error)`. */
  constructor(broadcast, rendition, priority, listener) {
    [this.rendition, this.listener, this.startTime] = [rendition, listener, performance.now()];
    [this.format, this.decoderConfig] = createFormat(rendition.config);
    this.#track = broadcast.subscribe(rendition.name, { priority, latencyMax: MAX_AGE_MS });
    const reportEnd = (error) => this.isClosed || listener.handleEnd(this, error);
    this.#readGroups().then(reportEnd, reportEnd);
  }

  setPriority(priority) {
    this.#track.update({ priority, latencyMax: MAX_AGE_MS });
  }

  /** Disregards what has arrived so far. */
  restartMeter() {
    this.#firstArrival = performance.now();
  }

  /** Unsubscribes. The received groups stay. */
  close() {
    this.isClosed = true;
    this.#track.close();
  }

  /**
   * Returns the received bytes per second, the time since the last frame, and the ratio of the received media's duration
   * to the time. That is 1 if the link carries the track. Returns `undefined` until there is a whole window.
   */
  measureDelivery() {
    const start = performance.now() - METER_WINDOW_MS;
    while (this.#samples[0]?.time < start) this.#samples.shift();
    if (start < this.#firstArrival + SETTLING_MS) return;
    const idleMs = performance.now() - (this.#samples.at(-1)?.time ?? start);
    const sum = (key) => this.#samples.reduce((total, sample) => total + sample[key], 0);
    return { bytesPerSecond: (1000 * sum("byteCount")) / METER_WINDOW_MS, ratio: sum("duration") / METER_WINDOW_MS, idleMs };
  }

  async #readGroups() {
    for (let group; (group = await this.#track.recvGroup()); ) void this.#readFrames(group);
  }

  async #readFrames(source) {
    const group = { sequence: source.sequence, frames: [], isDone: false };
    try {
      for (let frame; (frame = await source.readFrame()) && !this.isClosed; ) {
        for (const { timestamp, payload } of this.format.decode(frame.payload)) this.#addFrame(group, timestamp / 1000, payload);
      }
    } catch {
      // The gateway has aborted the group, or a frame is malformed. Playback continues at the next group.
    }
    group.isDone = true;
  }

  #addFrame(group, timestamp, payload) {
    const isKey = group.start === undefined;
    if (isKey) {
      if (this.newest?.sequence < group.sequence && timestamp < this.newest.start) {
        this.groups = [];
        this.listener.handleRestart();
      }
      [group.start, group.end] = [timestamp, timestamp];
      if (!(this.newest?.sequence > group.sequence)) this.newest = group;
      this.groups.splice(this.groups.findLastIndex((other) => other.sequence < group.sequence) + 1, 0, group);
      if (this.groups.length > MAX_GROUPS) this.groups.shift();
    }
    // A reordered frame adds no duration, and a group's first frame counts like the frame before it.
    const duration = isKey ? this.#frameDuration : Math.max(timestamp - group.end, 0);
    [group.end, this.#frameDuration] = [Math.max(group.end, timestamp), duration || this.#frameDuration];
    group.frames.push({ timestamp, payload, isKey });
    this.#firstArrival = Math.min(this.#firstArrival, performance.now());
    if (this.#samples.push({ time: performance.now(), byteCount: payload.length, duration }) > MAX_GROUPS) this.measureDelivery();
    this.listener.handleFrame(this, timestamp);
  }
}
