// Requests to the page's own server, and the banner that reports their failures.

import { getElement } from "./dom.js";

const REQUEST_TIMEOUT_MS = 20_000;

/** The newest failure of each task, until that task succeeds. */
const failures = new Map();

export async function getJson(path, query = {}) {
  const response = await sendRequest(`${path}?${new URLSearchParams(query)}`);
  return response.json();
}

export async function putJson(path, body) {
  const headers = { "content-type": "application/json" };
  await sendRequest(path, { method: "PUT", headers, body: JSON.stringify(body) });
}

/** Runs `task`, and shows its failure in the banner until a task with the same `key` succeeds. */
export async function runTask(key, task) {
  try {
    await task();
    failures.delete(key);
  } catch (error) {
    failures.set(key, error.message);
  }
  getElement("error").textContent = [...new Set(failures.values())].join(" ");
}

/** Runs `task` forever. Each run starts `getDelayMs()` after the last one ended, if the page is visible. */
export async function startPolling(task, getDelayMs) {
  for (;;) {
    await runTask(task, task);
    await new Promise((resolve) => setTimeout(resolve, getDelayMs()));
    // Browsers suspend animation frames while a page is hidden.
    await new Promise(requestAnimationFrame);
  }
}

/** Converts running totals to rates. */
export class RateMeter {
  #totals = new Map();
  #time = 0;

  /** Takes `[key, total]` entries. Returns each key's increase per second since the previous call. */
  updateRates(entries) {
    const [previousTotals, previousTime] = [this.#totals, this.#time];
    [this.#totals, this.#time] = [new Map(entries), performance.now()];
    const seconds = (this.#time - previousTime) / 1000;
    const computeRate = (key, total) => Math.max(0, total - (previousTotals.get(key) ?? total)) / seconds;
    return Object.fromEntries(entries.map(([key, total]) => [key, computeRate(key, total)]));
  }
}

async function sendRequest(url, options = {}) {
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(() => {
    throw new Error("The server does not answer; the figures below are stale.");
  });
  if (!response.ok) throw new Error(await response.text());
  return response;
}
