// Relays, gateways and stock MoQ programs that last for one test.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { join } from "node:path";

import { REPOSITORY, TRACKMESH, spawnProcess, startRelay } from "../harness.js";

/** Returns the path of `moq` or `moq-relay`, after installing it if necessary. */
export function installProgram(name) {
  const options = { encoding: "utf8", stdio: ["ignore", "pipe", "inherit"] };
  return join(execFileSync(join(REPOSITORY, "peers/install.sh"), [name], options).trim(), name);
}

export async function findFreePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}

/** Starts two gateways that are three relays apart. `transit` carries the traffic, and has a backup. */
export async function startDiamond(test) {
  const transit = await startRelay(test, "transit-1");
  const backup = await startRelay(test, "transit-2", ["--transit-cost=10"]);
  const startGateway = async (relayId) => {
    const relay = await startRelay(test, relayId, [`--peer=${transit.address},${backup.address}`]);
    const gateway = spawnProcess(test, TRACKMESH, ["gateway", "--listen=127.0.0.1:0", `--relay=${relay.address}`]);
    return { ...gateway, url: `http://${await gateway.waitForOutput(/listening address=(\S+)\s/)}/` };
  };
  return { transit, ingest: await startGateway("venue"), egress: await startGateway("edge") };
}

/** Starts `moq VERB...` on `broadcast`. `redirection` is Bash syntax, and may name the variables in `env`. */
export function spawnMoq(test, url, broadcast, verb, redirection, env) {
  const command = [installProgram("moq"), `--connect=${url}`, "--connect-bind=127.0.0.1:0", `--broadcast=${broadcast}`];
  return spawnProcess(test, "bash", ["-c", `exec "$@" ${redirection}`, "moq", ...command, ...verb], {
    env: { ...process.env, ...env },
  });
}
