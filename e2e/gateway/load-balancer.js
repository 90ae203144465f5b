// One loopback address in front of several servers.

import { createSocket } from "node:dgram";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";

import { findFreePort } from "./mesh.js";

const HOST = "127.0.0.1";

/** Forwards each TCP connection and UDP flow to the server that is its `target` when the flow begins. */
export async function startLoadBalancer(test, target) {
  const port = await findFreePort();
  const balancer = { target, url: `http://${HOST}:${port}/` };
  const getTargetPort = () => Number(new URL(balancer.target.url).port);
  const server = createServer((client) => pipeline(client, connect(getTargetPort(), HOST), client, () => client.destroy()));
  const flows = new Map();
  const openSocket = (localPort, handleDatagram) => createSocket("udp4", handleDatagram).bind(localPort, HOST).unref();
  const listener = openSocket(port, (datagram, client) => {
    if (!flows.has(client.port)) {
      flows.set(client.port, [openSocket(0, (reply) => listener.send(reply, client.port, HOST)), getTargetPort()]);
    }
    const [socket, targetPort] = flows.get(client.port);
    socket.send(datagram, targetPort, HOST);
  });
  await once(server.listen(port, HOST), "listening");
  test.after(() => server.close());
  return balancer;
}
