import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { sign } from "node:crypto";
import { once } from "node:events";
import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import { createServer } from "node:https";
import { connect, createServer as createTcpServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { it } from "node:test";

import { CREDENTIAL_FLAGS, REPOSITORY, TRACKMESH, copyWithCredentials, spawnProcess, startProxy, startRelay, waitUntil } from "./harness.js";

it("accepts each file of the three-region example", () => {
  const cwd = copyWithCredentials("deploy/three-regions");
  const fileNames = readdirSync(cwd).filter((name) => name.endsWith(".toml") && name !== "deny.toml");

  assert.equal(fileNames.length, 4);
  for (const name of fileNames) execFileSync(TRACKMESH, ["config", "check", name], { cwd });
  writeFileSync(join(cwd, "deny.toml"), 'prefixes = ["/league/*"]');
  for (const name of fileNames) {
    assert.throws(() => execFileSync(TRACKMESH, ["config", "check", name], { cwd, stdio: "pipe" }), /is a pattern/);
  }
});

it("raises the alerts for a failed reload, a stale deny list, a backup on air and an expiring gateway token", () => {
  execFileSync("promtool", ["test", "rules", join(REPOSITORY, "e2e/alerts.test.yml")]);
});

it("accepts a token that OpenSSL signed with the generated key", async (test) => {
  const cwd = copyWithCredentials("deploy");
  const relay = await startRelay(test, "relay", CREDENTIAL_FLAGS, { cwd });
  const claims = { exp: Math.floor(Date.now() / 1000) + 600, subscribe: ["/league"] };
  const message = [{ alg: "EdDSA" }, claims].map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"));
  const signature = sign(null, Buffer.from(message.join(".")), readFileSync(join(cwd, "token.key")));
  const token = [...message, signature.toString("base64url")].join(".");

  const flags = ["--relay", relay.address, "--ca", "ca.pem", "--token", token];
  assert.doesNotThrow(() => execFileSync(TRACKMESH, ["ls", ...flags, "/league"], { cwd }));
});

it("gives Prometheus every metric that the rules and the dashboard name, and an alert that names a lagging link", async (test) => {
  const cwd = copyWithCredentials("deploy");
  const relay = await startRelay(test, "relay", ["--admin", "0.0.0.0:0", ...CREDENTIAL_FLAGS], { cwd });
  const config = readFileSync(join(cwd, "prometheus.yml"), "utf8");
  writeFileSync(join(cwd, "prometheus.yml"), config.replaceAll(/eu-hub-\d.example.net:9443/g, relay.adminAddress).replaceAll("20s", "2s"));
  execFileSync(TRACKMESH, ["cert", "gateway", "--host", "127.0.0.1", "--host", "0.0.0.0"], { cwd });
  execFileSync(TRACKMESH, ["token", "issue", "--subscribe", "/", "--gateway", "--output", "gateway.jwt"], { cwd });
  const [cert, key] = ["gateway.pem", "gateway.key"].map((name) => readFileSync(join(cwd, name)));
  const listServer = createServer({ cert, key }, (_, response) => response.end("version = 1"));
  await once(listServer.listen(0, "127.0.0.1").unref(), "listening");
  // The gateway's port is known only after its start, so it advertises that of a proxy. A loopback address would mean HTTP.
  let gatewayPort;
  const adminProxy = createTcpServer((client) => pipeline(client, connect(gatewayPort, "127.0.0.1"), client, () => client.destroy()));
  await once(adminProxy.listen(0, "127.0.0.1").unref(), "listening");
  const gatewayFlags = [
    "--listen=127.0.0.1:0 --listen-cert=gateway.pem --listen-key=gateway.key",
    `--admin=0.0.0.0:0 --admin-advertise=0.0.0.0:${adminProxy.address().port}`,
    `--deny-list=https://127.0.0.1:${listServer.address().port}/ --deny-list-ca=ca.pem --state-dir=state`,
  ].join(" ");
  const gatewayCommand = `gateway --relay=${relay.address} --ca=ca.pem --token-file=gateway.jwt --token-key=token.pub ${gatewayFlags}`;
  gatewayPort = await spawnProcess(test, TRACKMESH, gatewayCommand.split(" "), { cwd }).waitForOutput(/admin=\S+:(\d+)\s/);
  execFileSync("promtool", ["check", "config", "--lint-fatal", "prometheus.yml"], { cwd });
  const prometheusFlags = ["--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0"];
  const prometheus = spawnProcess(test, "prometheus", prometheusFlags, { cwd });
  const address = await prometheus.waitForOutput(/Listening on".* address=(\S+)\s/);
  await prometheus.waitForOutput(/(Server is ready)/);
  const requestApi = async (endpoint, query) => {
    const answer = await (await fetch(`http://${address}/api/v1/${endpoint}?${new URLSearchParams(query)}`)).json();
    assert.equal(answer.status, "success", `${JSON.stringify(query)}: ${answer.error}`);
    return answer.data;
  };
  const hasSeries = async (query) => (await requestApi("query", { query })).result.length > 0;
  await waitUntil("both scrapes succeed", () => hasSeries("sum(up) == 2"));

  const rules = (await requestApi("rules")).groups.flatMap((group) => group.rules);
  assert(rules.some((rule) => rule.name === "TrackmeshGatewayDown"));
  assert(await hasSeries(rules.find((rule) => rule.name === "TrackmeshRelayIsolated").query));

  execFileSync(TRACKMESH, ["cert", "issue", "edge"], { cwd });
  execFileSync(TRACKMESH, ["token", "issue", "--publish", "/", "--subscribe", "/", "--output", "client.jwt"], { cwd });
  const edgeFlags = CREDENTIAL_FLAGS.map((flag) => flag.replace("relay.", "edge."));
  const edge = await startRelay(test, "edge", [...edgeFlags, "--peer", await startProxy(relay.address, 100_000)], { cwd });
  const clientFlags = ["--ca", "ca.pem", "--token-file", "client.jwt", '/"cam\\1"'];
  spawnProcess(test, TRACKMESH, ["pub", "--relay", relay.address, "--frame-bytes", "5000", ...clientFlags], { cwd });
  spawnProcess(test, TRACKMESH, ["sub", "--relay", edge.address, ...clientFlags], { cwd });
  const findAlert = async () => (await requestApi("alerts")).alerts.find(({ labels }) => labels.alertname === "TrackmeshLinkLag");
  const { state, annotations } = await waitUntil("the lag alert is active", findAlert);
  assert.equal(state, "firing");
  assert.match(annotations.summary, new RegExp(`from ${relay.adminAddress.replace("127.0.0.1", "0.0.0.0")} to edge lags by`));
  assert(await hasSeries("sum(trackmesh_gaps_total) == 0"));
  assert(await hasSeries(`trackmesh_link_main_content_ratio{prefix=${JSON.stringify(clientFlags.at(-1))}}`));

  const { panels } = JSON.parse(readFileSync(join(cwd, "grafana-dashboard.json")));
  const expandVariables = ({ expr }) => expr.replaceAll("$instance", ".*").replaceAll("$__rate_interval", "1m");
  const queries = [...rules.map((rule) => rule.query), ...panels.flatMap((panel) => panel.targets.map(expandVariables))];
  for (const query of queries) {
    await requestApi("query", { query });
    for (const selector of query.match(/\b(up|trackmesh_\w+|process_\w+)(\{.*?\})?/g)) {
      assert(await hasSeries(selector), `${selector} selects no series`);
    }
  }
});
