// Opens one MoQ session. The stock library only logs `GOAWAY`, so this creates the transport and reads that message itself.

import { Hex } from "@moq/hang/util";
import { Connection, Varint } from "@moq/net";
import WebSocketSession from "@moq/qmux";

const PROTOCOL = "moq-lite-05";
const GOAWAY_STREAM = 5;
/** How long WebTransport may take before WebSocket is tried too. */
const WEBSOCKET_DELAY_MS = 500;
/**
 * The library returns no credit for data that crosses an unsubscription, so with its default window of 1 MiB a session
 * stalls after a few rendition changes. Each stream's own window still bounds the memory.
 */
const WEBSOCKET_OPTIONS = { protocols: [PROTOCOL], versions: { [PROTOCOL]: null }, config: { maxData: 1n << 50n } };

async function createWebTransport(url) {
  const options = { protocols: [PROTOCOL], congestionControl: "low-latency" };
  if (url.protocol === "http:") {
    const fingerprint = await (await fetch(new URL("/certificate.sha256", url))).text();
    options.serverCertificateHashes = [{ algorithm: "sha-256", value: Hex.toBytes(fingerprint) }];
  }
  return new WebTransport(url.href.replace(/^http:/, "https:"), options);
}

/** Returns the first of WebTransport and WebSocket that connects. */
async function openTransport(url) {
  let winner;
  const completeHandshake = async (transport) => {
    transport.closed.catch(() => {});
    await transport.ready;
    winner ??= transport;
    if (winner !== transport) transport.close();
    return winner;
  };
  const webTransport = createWebTransport(url).then(completeHandshake);
  const delay = new Promise((resolve) => setTimeout(resolve, WEBSOCKET_DELAY_MS));
  const webSocket = Promise.race([webTransport.catch(() => {}), delay]).then(
    () => winner ?? completeHandshake(new WebSocketSession(url, WEBSOCKET_OPTIONS)),
  );
  return Promise.any([webTransport, webSocket]);
}

/** Returns the URI of the `GOAWAY` that `readable` carries, or `undefined` for any other request. */
async function readGoaway(readable) {
  const reader = readable.getReader();
  for (let bytes = new Uint8Array(), chunk; !(chunk = await reader.read()).done; ) {
    bytes = Uint8Array.of(...bytes, ...chunk.value);
    if (bytes.length > 0 && bytes[0] !== GOAWAY_STREAM) return void reader.cancel().catch(() => {});
    try {
      const [length, body] = Varint.decode(bytes.subarray(1));
      if (body.length >= length) return new TextDecoder().decode(Varint.decode(body.subarray(0, length))[1]);
    } catch {
      // The message is incomplete.
    }
  }
}

/**
 * Returns `{ connection, end }`. `end` resolves to `{ goaway }`, with the URI of the next gateway or an empty string for
 * the same address, or to `{ closeCode }`.
 */
export async function openSession(url) {
  const transport = await openTransport(url);
  const { promise: end, resolve } = Promise.withResolvers();
  // The library still gets every request. The gateway announces a broadcast again only after an answer to one.
  const observeRequest = ({ readable, writable }, controller) => {
    const [original, copy] = readable.tee();
    readGoaway(copy).then((goaway) => goaway !== undefined && resolve({ goaway }), () => {});
    controller.enqueue({ readable: original, writable });
  };
  const requests = transport.incomingBidirectionalStreams.pipeThrough(new TransformStream({ transform: observeRequest }));
  Object.defineProperty(transport, "incomingBidirectionalStreams", { value: requests });
  transport.closed.then(resolve, () => resolve({}));
  return { connection: await Connection.connect(url, { transport }), end };
}
