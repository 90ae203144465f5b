// The load balancer and the relay proxy of a drain. They run in a thread, because the test's own blocks in each `spawn`.

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker, isMainThread, parentPort, workerData } from "node:worker_threads";

import { startLoadBalancer } from "./load-balancer.js";
import { startRelayProxy } from "./relay-proxy.js";

/**
 * Starts a load balancer on `port`, and a proxy to `relayAddress`. `setTarget` selects the server of new connections.
 * With `lagMs`, such a connection pauses the proxy's subscriber and then waits for that time.
 */
export async function startDrainNetwork(test, port, relayAddress) {
  const worker = new Worker(import.meta.filename, { workerData: { port, relayAddress } });
  test.after(() => worker.terminate());
  const [proxyAddress] = await once(worker, "message");
  const setTarget = ({ url }, lagMs) => {
    worker.postMessage({ url, lagMs });
    return once(worker, "message");
  };
  return { url: `http://127.0.0.1:${port}/`, relayProxy: { address: proxyAddress }, setTarget };
}

if (!isMainThread) {
  const [balancer, proxy] = [await startLoadBalancer(workerData.port), await startRelayProxy(workerData.relayAddress)];
  parentPort.on("message", ({ url, lagMs }) => {
    balancer.target = { url };
    if (lagMs) balancer.beforeConnect = () => proxy.pauseSubscriber() && sleep(lagMs);
    parentPort.postMessage(url);
  });
  parentPort.postMessage(proxy.address);
}
