// Decodes one audio feed, and schedules its samples at their timestamps.

/** Samples are scheduled this long before they are due. */
const DECODE_LEAD_MS = 150;
/** Samples follow each other without a gap until they are this far from their timestamps. */
const MAX_DRIFT_SECONDS = 0.06;

export class AudioOutput {
  #decoder;
  #lastTimestamp = -Infinity;
  /** When the scheduled samples end, on the clock of `context`. */
  #endTime = -Infinity;
  /** The duration of all scheduled samples. */
  playedSeconds = 0;

  constructor(context, feed, getPosition) {
    [this.context, this.feed, this.getPosition] = [context, feed, getPosition];
    this.gain = new GainNode(context);
    this.gain.connect(context.destination);
  }

  /** Follows a jump of the timestamps. */
  restart() {
    this.#lastTimestamp = -Infinity;
  }

  close() {
    this.feed.close();
    this.gain.disconnect();
    if (this.#decoder?.state === "configured") this.#decoder.close();
  }

  advance(position) {
    for (const { frames } of this.feed.groups) {
      while (frames[0]?.timestamp <= position + DECODE_LEAD_MS) {
        const frame = frames.shift();
        if (frame.timestamp > Math.max(this.#lastTimestamp, position)) this.#decodeFrame(frame);
      }
    }
    this.feed.groups = this.feed.groups.filter(({ frames, isDone }) => frames.length > 0 || !isDone);
  }

  #decodeFrame({ timestamp, payload }) {
    if (this.#decoder?.state !== "configured") {
      this.#decoder = new AudioDecoder({ output: (data) => this.#scheduleSamples(data), error: (error) => (this.error = error) });
      this.#decoder.configure(this.feed.decoderConfig);
      this.timestamps = [];
    }
    // A decoder derives its timestamps from the number of samples, so they would be wrong after a gap.
    this.timestamps.push((this.#lastTimestamp = timestamp));
    this.#decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: Math.round(1000 * timestamp), data: payload }));
  }

  #scheduleSamples(data) {
    const { context } = this;
    const buffer = context.createBuffer(data.numberOfChannels, data.numberOfFrames, data.sampleRate);
    for (let planeIndex = 0; planeIndex < data.numberOfChannels; planeIndex++) {
      data.copyTo(buffer.getChannelData(planeIndex), { planeIndex, format: "f32-planar" });
    }
    data.close();
    const dueTime = context.currentTime + (this.timestamps.shift() - this.getPosition()) / 1000;
    const startTime = Math.abs(dueTime - this.#endTime) < MAX_DRIFT_SECONDS ? this.#endTime : dueTime;
    if (!(startTime >= context.currentTime && startTime < Infinity)) return;
    const source = new AudioBufferSourceNode(context, { buffer });
    source.connect(this.gain);
    source.start(startTime);
    this.#endTime = startTime + buffer.duration;
    this.playedSeconds += buffer.duration;
  }
}
