// A TCP proxy between one gateway and its relay, which can withhold what the gateway's viewers would get.

import { once } from "node:events";
import { connect, createServer } from "node:net";
import { Transform, pipeline } from "node:stream";

const HOST = "127.0.0.1";

/** `pauseSubscriber()` stops the relay's data on the first connection, which is the subscriber's, and on any new one. */
export async function startRelayProxy(relayAddress) {
  let [connectionCount, isPaused] = [0, false];
  const server = createServer({ noDelay: true }, (client) => {
    const isSubscriber = connectionCount++ === 0 || isPaused;
    const filter = new Transform({ transform: (chunk, _, callback) => (isPaused && isSubscriber) || callback(null, chunk) });
    const upstream = connect({ port: relayAddress.split(":")[1], host: HOST, noDelay: true });
    pipeline(client, upstream, filter, client, () => client.destroy());
  });
  await once(server.listen(0, HOST), "listening");
  return { address: `${HOST}:${server.address().port}`, pauseSubscriber: () => (isPaused = true) };
}
