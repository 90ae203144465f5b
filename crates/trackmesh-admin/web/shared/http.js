// Requests to the page's own server, and the banner that reports their failures.

import { getElement } from "./dom.js";

const REQUEST_TIMEOUT_MS = 20_000;
const NO_ANSWER_MESSAGE = "The server does not answer; the figures below are stale.";

/** The newest failure of each task, until that task succeeds. */
const failures = new Map();
const pollingTasks = new Set();

export async function getJson(path, query = {}, timeoutMs = REQUEST_TIMEOUT_MS) {
  const response = await sendRequest(`${path}?${new URLSearchParams(query)}`, {}, timeoutMs);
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

/** Runs `task` forever. Each run starts `getDelayMs(durationMs)` after the last one ended, if the page is visible. */
export async function startPolling(task, getDelayMs) {
  pollingTasks.add(task);
  for (let previousDurationMs = 0; ; ) {
    const start = performance.now();
    await runTask(task, task);
    const durationMs = failures.has(task) ? 0 : performance.now() - start;
    // One slow run shows a pause of the server, and two in a row a costly task.
    await new Promise((resolve) => setTimeout(resolve, getDelayMs(Math.min(durationMs, previousDurationMs))));
    previousDurationMs = durationMs;
    // Browsers suspend animation frames while a page is hidden.
    await new Promise(requestAnimationFrame);
  }
}

/** Returns a delay of at least a second, with which a costly task takes a small part of the server's time. */
export function computePollDelay(durationMs) {
  return Math.max(1000, 10 * durationMs);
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

async function sendRequest(url, options, timeoutMs = REQUEST_TIMEOUT_MS) {
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(timeoutMs) }).catch(() => {
    throw new Error(NO_ANSWER_MESSAGE);
  });
  // No later run would clear the failure of a task that is not repeated.
  for (const [key, message] of failures) if (message === NO_ANSWER_MESSAGE && !pollingTasks.has(key)) failures.delete(key);
  if (!response.ok) throw new Error(await response.text());
  return response;
}
