// One loopback address in front of several servers.

import { createSocket } from "node:dgram";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";

const HOST = "127.0.0.1";

/** Returns the source connection id of a QUIC packet with a long header, which only handshake packets have. */
function readSourceConnectionId(datagram) {
  if (datagram[0] < 0x80) return undefined;
  const offset = 7 + datagram[5];
  return datagram.toString("hex", offset, offset + datagram[offset - 1]);
}

/**
 * Forwards each TCP and QUIC connection to the server that is its `target` when the connection begins.
 * A TCP connection first waits for `beforeConnect()`, if that is set.
 */
export async function startLoadBalancer(port) {
  const balancer = {};
  const getTargetPort = () => Number(new URL(balancer.target.url).port);
  const server = createServer(async (client) => {
    client.on("error", () => client.destroy());
    await balancer.beforeConnect?.();
    pipeline(client, connect(getTargetPort(), HOST), client, () => client.destroy());
  });
  const [flows, handshakePorts, destinationPorts] = [new Map(), new Map(), new Map()];
  const openSocket = (localPort, handleDatagram) =>
    createSocket({ type: "udp4", recvBufferSize: 4 << 20 }, handleDatagram).bind(localPort, HOST);
  const listener = openSocket(port, (datagram, client) => {
    if (!flows.has(client.port)) {
      flows.set(client.port, [openSocket(0, (reply) => listener.send(reply, client.port, HOST)), new Set()]);
    }
    // A client's connections share its port, and their later ids are encrypted. Each server ignores the other's packets.
    const [socket, targetPorts] = flows.get(client.port);
    const id = readSourceConnectionId(datagram);
    if (id !== undefined && !handshakePorts.has(id)) {
      handshakePorts.set(id, getTargetPort());
      targetPorts.add(getTargetPort());
    }
    // An id of 8 bytes can belong only to a server that the flow had when the id first appeared.
    const destinationId = datagram.toString("hex", 1, 9);
    if (!destinationPorts.has(destinationId)) destinationPorts.set(destinationId, [...targetPorts]);
    const ports = id === undefined ? destinationPorts.get(destinationId) : [handshakePorts.get(id)];
    for (const targetPort of ports) socket.send(datagram, targetPort, HOST);
  });
  await once(server.listen(port, HOST), "listening");
  return balancer;
}
