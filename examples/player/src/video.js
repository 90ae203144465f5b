// Decodes the groups of one or more renditions in order, and draws each frame when it is due.

/** A frame is decoded this long before it is due. It covers the reordering of frames. */
const DECODE_LEAD_MS = 120;
/** An earlier group whose frames are this late is abandoned for a later one. */
const MAX_LATENESS_MS = 500;

export class VideoOutput {
  /** Oldest first, each `{ feed, minStart }`. A feed takes over at its first group from `minStart` that is due. */
  #sources = [];
  #decoder;
  #feed;
  #group;
  #decodedFrames = [];
  #drawTimes = [];

  /** No frame up to `timestamp` is drawn. */
  constructor(canvas, timestamp = -Infinity) {
    [this.canvas, this.timestamp] = [canvas, timestamp];
  }

  /** That of the group that is being decoded. */
  get rendition() {
    return this.#feed?.rendition;
  }

  /** Continues with `feed` at its first group from `minStart`, and then closes the earlier feeds. */
  addFeed(feed, minStart = -Infinity) {
    this.#sources.push({ feed, minStart });
  }

  /** Returns the frames that were drawn in the last second. */
  countRecentFrames() {
    while (this.#drawTimes[0] < performance.now() - 1000) this.#drawTimes.shift();
    return this.#drawTimes.length;
  }

  /** Follows a jump of the timestamps. */
  restart() {
    this.#closeDecoder();
    this.timestamp = -Infinity;
  }

  close() {
    this.#sources.splice(0).forEach(({ feed }) => feed.close());
    this.#closeDecoder();
  }

  advance(position) {
    // The first picture does not wait for the jitter buffer.
    const isFirst = this.timestamp === -Infinity;
    do this.#decodeFrames(position, isFirst);
    while (this.#selectGroup(position, isFirst));
    const dueCount = this.#decodedFrames.findLastIndex((frame) => frame.timestamp / 1000 <= position) + 1;
    const dueFrames = this.#decodedFrames.splice(0, Math.max(dueCount, Number(isFirst)));
    if (dueFrames.at(-1)?.timestamp / 1000 > this.timestamp) this.#drawFrame(dueFrames.at(-1));
    dueFrames.forEach((frame) => frame.close());
  }

  #decodeFrames(position, isFirst) {
    const frames = this.#group?.frames ?? [];
    while (frames[0]?.timestamp <= position + DECODE_LEAD_MS || (isFirst && frames[0]?.isKey)) {
      const { timestamp, payload, isKey } = frames.shift();
      const chunk = new EncodedVideoChunk({ type: isKey ? "key" : "delta", timestamp: Math.round(1000 * timestamp), data: payload });
      try {
        this.#decoder.decode(chunk);
      } catch (error) {
        // The decoder has failed, and the next group gets another.
        this.error ??= error;
      }
    }
  }

  /** Moves to the next group if that is due, and returns whether it has. */
  #selectGroup(position, isFirst) {
    for (const [index, { feed, minStart }] of [...this.#sources.entries()].reverse()) {
      const isDue = (group) => group.start >= minStart && (group.start <= position + DECODE_LEAD_MS || (isFirst && !this.#group));
      const isNew = (group) => feed !== this.#feed || !(group.sequence <= this.#group?.sequence);
      const candidates = feed.groups.filter((group) => isDue(group) && isNew(group));
      const group = candidates.findLast(({ start }) => start < position - MAX_LATENESS_MS) ?? candidates[0];
      if (!group) continue;
      // An incomplete group keeps its turn until its successor is to be shown.
      if (this.#group && !this.#group.isDone && !this.#feed.isClosed && group.start > position + DECODE_LEAD_MS / 3) return false;
      this.#sources.splice(0, index).forEach((source) => source.feed.close());
      feed.groups.splice(0, feed.groups.indexOf(group) + 1);
      this.#configureDecoder(feed);
      [this.#feed, this.#group] = [feed, group];
      return true;
    }
    return false;
  }

  #configureDecoder(feed) {
    if (this.#decoder?.state !== "configured") {
      const output = (frame) => this.#decodedFrames.push(frame) && this.onFrameDecoded?.();
      this.#decoder = new VideoDecoder({ output, error: (error) => (this.error = error) });
    } else if (feed === this.#feed) {
      return;
    }
    this.#decoder.configure({ optimizeForLatency: true, ...feed.decoderConfig });
  }

  #closeDecoder() {
    if (this.#decoder?.state === "configured") this.#decoder.close();
    this.#decodedFrames.splice(0).forEach((frame) => frame.close());
    this.#group = undefined;
  }

  #drawFrame(frame) {
    const { canvas } = this;
    if (canvas.width !== frame.displayWidth || canvas.height !== frame.displayHeight) {
      [canvas.width, canvas.height] = [frame.displayWidth, frame.displayHeight];
    }
    canvas.getContext("2d").drawImage(frame, 0, 0, canvas.width, canvas.height);
    [this.timestamp, this.error] = [frame.timestamp / 1000, undefined];
    this.#drawTimes.push(performance.now());
    this.countRecentFrames();
  }
}
