// Follows a broadcast's catalog once for all its views. The library shares a subscription too, but a later reader
// misses the current catalog once that is older than the track's max age.

import { PRIORITY } from "@moq/hang/catalog";
import { Snapshot } from "@moq/json";
import { Path } from "@moq/net";

const CONTAINER_KINDS = [undefined, "legacy", "cmaf", "loc"];

/** Returns the renditions of a catalog's `section` that are in this broadcast and that `Decoder` supports, in ascending order. */
async function listRenditions(section, Decoder) {
  const renditions = [];
  for (const [name, config] of Object.entries(section?.renditions ?? {})) {
    const result = await Decoder.isConfigSupported({ ...config, description: undefined }).catch(() => undefined);
    if (result?.supported && !config.broadcast && CONTAINER_KINDS.includes(config.container?.kind)) {
      renditions.push({ name, config, pixels: config.codedWidth * config.codedHeight || 0 });
    }
  }
  return renditions.sort((first, second) => first.pixels - second.pixels);
}

export class Catalog {
  /** `{ video, audio }`, each a list of `{ name, config, pixels }`. It is replaced at each update. */
  renditions;
  /** Whether its track has failed, so that it has no further update. */
  hasFailed = false;
  #track;

  constructor(connection, name) {
    this.broadcast = connection.consume(Path.from(name));
    this.#track = this.broadcast.subscribe("catalog.json", { priority: PRIORITY.catalog });
    this.#readUpdates().catch(() => (this.hasFailed = true));
  }

  close() {
    this.#track.close();
    this.broadcast.close();
  }

  async #readUpdates() {
    for await (const { video, audio } of new Snapshot.Consumer(this.#track)) {
      this.renditions = { video: await listRenditions(video, VideoDecoder), audio: await listRenditions(audio, AudioDecoder) };
      this.onUpdate?.();
    }
  }
}
