// A link with a delay and a rate, as a proxy for TCP and UDP on one port. The kernel's netem is not needed.

import { createSocket } from "node:dgram";
import { once } from "node:events";
import { connect, createServer } from "node:net";

import { findFreePort } from "./mesh.js";

const HOST = "127.0.0.1";
/** A datagram is dropped, and TCP is no longer read, behind a queue of this duration. */
const MAX_QUEUE_MS = 100;
const SEGMENT_BYTES = 1400;

/** One direction of the link, which all its connections share. */
class Direction {
  bitsPerSecond = Infinity;
  byteCount = 0;
  #idleTime = 0;
  #deliveries = [];

  constructor(delayMs) {
    this.delayMs = delayMs;
  }

  getQueueMs() {
    return Math.max(this.#idleTime - performance.now(), 0);
  }

  /** Calls `deliver` when `byteCount` bytes have passed, after all earlier ones. */
  transmit(byteCount, deliver) {
    this.byteCount += byteCount;
    this.#idleTime = performance.now() + this.getQueueMs() + (8000 * byteCount) / this.bitsPerSecond;
    if (this.#deliveries.push({ time: this.#idleTime + this.delayMs, deliver }) === 1) this.#deliverDue();
  }

  #deliverDue() {
    while (this.#deliveries[0]?.time <= performance.now()) this.#deliveries.shift().deliver();
    if (this.#deliveries.length > 0) setTimeout(() => this.#deliverDue(), this.#deliveries[0].time - performance.now());
  }

  forwardDatagram(datagram, send) {
    if (this.getQueueMs() < MAX_QUEUE_MS) this.transmit(datagram.length, send);
  }

  forwardStream(reader, writer) {
    reader.on("data", (chunk) => {
      const stepBytes = this.bitsPerSecond === Infinity ? chunk.length : SEGMENT_BYTES;
      for (let offset = 0; offset < chunk.length; offset += stepBytes) {
        const segment = chunk.subarray(offset, offset + stepBytes);
        this.transmit(segment.length, () => writer.write(segment));
      }
      if (this.getQueueMs() > MAX_QUEUE_MS) setTimeout(() => reader.resume(), reader.pause() && this.getQueueMs() - MAX_QUEUE_MS / 2);
    });
    reader.on("error", () => {}).on("close", () => this.transmit(0, () => writer.end()));
  }
}

/** Returns `{ address, url, uplink, downlink }`. Setting `downlink.bitsPerSecond` limits what `targetAddress` sends. */
export async function startLink(test, targetAddress, roundTripMs) {
  const [port, targetPort] = [await findFreePort(), Number(targetAddress.split(":")[1])];
  const [uplink, downlink] = [new Direction(roundTripMs / 2), new Direction(roundTripMs / 2)];
  const server = createServer({ noDelay: true }, (client) => {
    const upstream = connect({ port: targetPort, host: HOST, noDelay: true });
    uplink.forwardStream(client.unref(), upstream.unref());
    downlink.forwardStream(upstream, client);
  });
  const createUdpSocket = () => createSocket({ type: "udp4", recvBufferSize: 4 << 20 }).on("error", () => {});
  const [listener, upstreams] = [createUdpSocket(), new Map()];
  listener.on("message", (datagram, client) => {
    if (!upstreams.has(client.port)) {
      const forwardReply = (reply) => downlink.forwardDatagram(reply, () => listener.send(reply, client.port, HOST));
      upstreams.set(client.port, createUdpSocket().on("message", forwardReply).bind(0, HOST).unref());
    }
    uplink.forwardDatagram(datagram, () => upstreams.get(client.port).send(datagram, targetPort, HOST));
  });
  await Promise.all([server.listen(port, HOST), listener.bind(port, HOST)].map((socket) => once(socket.unref(), "listening")));
  test.after(() => server.close());
  return { address: `${HOST}:${port}`, url: `http://${HOST}:${port}/`, uplink, downlink };
}
