// Chooses the rendition from what arrives, so it needs no estimate from the transport and also works on WebSocket.
//
// A link that cannot carry a rendition delivers less than a second of it each second, and then shows its capacity. A link
// that has room shows nothing, so the next rendition is tried beside the current one, at a lower priority.

import { METER_WINDOW_MS } from "./feed.js";

/** Below this share of real time, the link does not carry the rendition. */
const MIN_RATIO = 0.85;
/** A full link keeps delivering frames, so a longer pause is that of the encoder or the mesh. */
const MAX_IDLE_MS = 150;
/** A probe succeeds from this share. */
const MIN_PROBE_RATIO = 0.95;
/** The share of the measured capacity that a lower rendition may use. */
const CAPACITY_SHARE = 0.8;
/** A probe ends when the current rendition is this much later than it was before, well before the jitter buffer is empty. */
const MAX_PROBE_LAG_MS = 200;
/** The jitter buffer below the highest rendition. It covers the queue of a failed probe, which TCP cannot reorder. */
export const PROBING_LATENCY_MS = 1000;
/** The wait after a step down or a failed probe rises between these. The last bounds how late the picture rises. */
const [MIN_PROBE_DELAY_MS, MAX_PROBE_DELAY_MS] = [4000, 6000];
/** The gateway's congestion control needs a few seconds to find new capacity. */
const PROBE_TIMEOUT_MS = 3 * METER_WINDOW_MS;

/** It lasts across cameras, because it describes the link. */
export class Adaptation {
  /** The most pixels that the link is known to carry. */
  maxPixels = Infinity;
  #probeDelay = MIN_PROBE_DELAY_MS;
  #probeTime = 0;

  /** `renditions` are in ascending order. */
  chooseRendition(renditions) {
    return renditions.findLast(({ pixels }) => pixels <= this.maxPixels) ?? renditions[0];
  }

  /** Returns a lower rendition if `delivery` of `current` shows that it is needed. A stopped track shows nothing of the link. */
  findLowerRendition(renditions, current, delivery) {
    if (!delivery || delivery.ratio === 0 || delivery.idleMs > MAX_IDLE_MS || delivery.ratio >= MIN_RATIO || current.pixels <= renditions[0].pixels) return;
    const estimateRate = ({ pixels, config }) =>
      (delivery.bytesPerSecond / delivery.ratio) *
      (config.bitrate / current.config.bitrate || (pixels / current.pixels) ** 0.75);
    const fits = (other) => other.pixels < current.pixels && estimateRate(other) <= CAPACITY_SHARE * delivery.bytesPerSecond;
    const rendition = renditions.findLast(fits) ?? renditions[0];
    [this.maxPixels, this.#probeDelay] = [rendition.pixels, MIN_PROBE_DELAY_MS];
    this.#postponeProbe();
    return rendition;
  }

  /**
   * Returns the next higher rendition if it is time to try it. More than real time arrives while a queue drains. That
   * would delay the subscription into the middle of a group, which then comes as a burst.
   */
  findProbeRendition(renditions, current, delivery) {
    if (performance.now() < this.#probeTime || !(Math.abs(delivery?.ratio - 1) <= 1 - MIN_PROBE_RATIO)) return;
    return renditions.find(({ pixels }) => pixels > current.pixels);
  }

  /** Returns true if `probe` has succeeded, false if it has failed, and otherwise `undefined`. */
  judgeProbe(probe, addedLag) {
    const delivery = probe.measureDelivery();
    const isOverdue = performance.now() > probe.startTime + PROBE_TIMEOUT_MS;
    if (addedLag > MAX_PROBE_LAG_MS || probe.isClosed || isOverdue) {
      this.#postponeProbe();
      return false;
    } else if (delivery?.ratio >= MIN_PROBE_RATIO) {
      this.maxPixels = probe.rendition.pixels;
      return true;
    }
  }

  #postponeProbe() {
    this.#probeTime = performance.now() + this.#probeDelay;
    this.#probeDelay = Math.min(2 * this.#probeDelay, MAX_PROBE_DELAY_MS);
  }
}
