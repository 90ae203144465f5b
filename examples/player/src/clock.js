// Maps media timestamps to the page's time. All times are in milliseconds.

/** After a lasting rise of the path's delay, the buffer is whole again within this many seconds. */
const WINDOW_SECONDS = 4;

export class Clock {
  /** The jitter buffer: a frame is shown this long after the earliest time at which it could have arrived. */
  latencyMs = 250;
  /** For each kind of track and each of its latest seconds, the least difference between an arrival and its timestamp. */
  #offsets = new Map();
  /** The least offset, with which a resumed replay skips no frame. */
  #minOffset = -Infinity;
  #resumeTimestamp;

  /** With `resumeTimestamp`, the clock does not pass that timestamp before its video frame has arrived. */
  constructor(resumeTimestamp) {
    this.#resumeTimestamp = resumeTimestamp;
  }

  recordArrival(kind, timestamp) {
    const now = performance.now();
    const [second, offsets] = [Math.floor(now / 1000), this.#offsets.get(kind) ?? new Map()];
    this.#offsets.set(kind, offsets.set(second, Math.min(offsets.get(second) ?? Infinity, now - timestamp)));
    if (offsets.size > WINDOW_SECONDS) offsets.delete(offsets.keys().next().value);
    if (kind === "video" && timestamp >= this.#resumeTimestamp) {
      [this.#minOffset, this.#resumeTimestamp] = [now - timestamp, undefined];
    }
  }

  removeKind(kind) {
    this.#offsets.delete(kind);
  }

  /** Returns the timestamp that would arrive now, or -Infinity before the first frame. */
  getLiveTimestamp() {
    const offsets = Array.from(this.#offsets.values(), (offsets) => Math.min(...offsets.values()));
    return offsets.length > 0 ? performance.now() - Math.max(...offsets) : -Infinity;
  }

  /** Returns the timestamp that is due now. */
  getPosition() {
    const position = Math.min(this.getLiveTimestamp(), performance.now() - this.#minOffset) - this.latencyMs;
    return Math.min(position, this.#resumeTimestamp ?? Infinity);
  }
}
