// Relays, gateways and stock MoQ programs that last for one test.

import { execFileSync } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { createServer } from "node:net";
import { join } from "node:path";

import { REPOSITORY, TRACKMESH, spawnProcess, startRelay, waitUntil } from "../harness.js";

/** Admits the example's page, which is opened from a file. */
export const FILE_ORIGIN_FLAG = "--allow-origin=null,file://";

const programPaths = {};

/** Returns the path of `moq` or `moq-relay`, after installing it if necessary. */
export function installProgram(name) {
  const options = { encoding: "utf8", stdio: ["ignore", "pipe", "inherit"] };
  return (programPaths[name] ??= join(execFileSync(join(REPOSITORY, "peers/install.sh"), [name], options).trim(), name));
}

let nextPort = randomInt(11_000, 31_000);

async function isPortFree(port) {
  const sockets = [createServer().listen(port, "127.0.0.1"), createSocket("udp4").bind(port, "127.0.0.1")];
  const results = await Promise.allSettled(sockets.map((socket) => once(socket, "listening")));
  await Promise.all(sockets.map((socket) => once(socket.close(), "close")));
  return results.every(({ status }) => status === "fulfilled");
}

/** Returns the first of `portCount` ports that are free for TCP and UDP. They are below those that the kernel assigns. */
export async function findFreePort(portCount = 1) {
  for (;;) {
    const port = nextPort;
    nextPort += portCount;
    const results = await Promise.all(Array.from({ length: portCount }, (_, offset) => isPortFree(port + offset)));
    if (results.every(Boolean)) return port;
  }
}

export async function startGateway(test, relay, flags = ["--listen=127.0.0.1:0", FILE_ORIGIN_FLAG]) {
  const gateway = spawnProcess(test, TRACKMESH, ["gateway", `--relay=${relay.address}`, ...flags]);
  const address = await gateway.waitForOutput(/listening address=(\S+)\s/);
  return { ...gateway, relay, address, url: `http://${address}/` };
}

/** Starts two gateways that are three relays apart. `transit` carries the traffic, and has a backup. */
export async function startDiamond(test) {
  const transit = await startRelay(test, "transit-1");
  const backup = await startRelay(test, "transit-2", ["--transit-cost=10"]);
  const startSite = async (relayId) =>
    startGateway(test, await startRelay(test, relayId, [`--peer=${transit.address},${backup.address}`]));
  return { transit, ingest: await startSite("venue"), egress: await startSite("edge") };
}

/** Starts a moq-relay that dials `upstreamUrls`, and returns its URL. */
export async function startMoqRelay(test, ...upstreamUrls) {
  return (await spawnMoqRelay(test, upstreamUrls.map((url) => `--cluster-connect=${url}`))).url;
}

export async function spawnMoqRelay(test, flags, address) {
  address ??= `127.0.0.1:${await findFreePort()}`;
  const relay = spawnProcess(test, installProgram("moq-relay"), [
    ...[`--listen=${address}`, `--web-http-listen=${address}`, "--listen-tls-generate=localhost"],
    ...["--auth-public=**", "--connect-bind=127.0.0.1:0", "--log-level=error"],
    ...flags,
  ]);
  await waitUntil("moq-relay listens", () => fetch(`http://${address}/certificate.sha256`).catch(() => false));
  return { ...relay, address, url: `http://${address}/` };
}

/** Starts `moq VERB...` on `broadcast`. `redirection` is Bash syntax, and may name the variables in `env`. */
export function spawnMoq(test, url, broadcast, verb, redirection, env) {
  const command = [installProgram("moq"), `--connect=${url}`, "--connect-bind=127.0.0.1:0", `--broadcast=${broadcast}`];
  return spawnProcess(test, "bash", ["-c", `exec "$@" ${redirection}`, "moq", ...command, ...verb], {
    env: { ...process.env, ...env },
  });
}
