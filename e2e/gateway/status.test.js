// The commands that read a gateway, over TLS. Its certificate names its host, unlike a relay's.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";

import { TRACKMESH, createDirectory, spawnProcess, startRelay } from "../harness.js";

test("`status` and `trace` verify a gateway's own certificate", async (test) => {
  const cwd = createDirectory();
  const runCommand = (command) => spawnSync(TRACKMESH, command.split(" "), { cwd, encoding: "utf8" });
  for (const command of ["cert ca", "cert gateway --host 127.0.0.1", "token keygen", "token issue --admin --output admin.jwt"]) {
    assert.equal(runCommand(command).status, 0, command);
  }
  const flags = "--listen=127.0.0.1:0 --admin=0.0.0.0:0 --listen-cert=gateway.pem --listen-key=gateway.key --token-key=token.pub";
  const gateway = spawnProcess(test, TRACKMESH, ["gateway", `--relay=${(await startRelay(test, "edge")).address}`, ...flags.split(" ")], { cwd });
  const port = await gateway.waitForOutput(/admin=[\d.]+:(\d+)\s/);
  const readGateway = (command, host = "127.0.0.1") => runCommand(`${command} --admin=https://${host}:${port} --ca=ca.pem --token-file=admin.jwt`);

  assert.match(readGateway("status").stdout, /^gateway on .* certificate expires/);
  assert.match(readGateway("trace --viewer=fan-7").stderr, /no open or recent session of "fan-7"/);
  assert.match(readGateway("trace /league/cam/hd").stderr, /is a gateway/);
  assert.match(readGateway("status", "127.0.0.2").stderr, /as a gateway: .* not valid for name "127.0.0.2"/);
});
