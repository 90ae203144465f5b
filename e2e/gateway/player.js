// Drives the camera example's page, with the stock web player, in headless Chromium.

import { join } from "node:path";
import { pathToFileURL } from "node:url";

import { build } from "esbuild";

import { REPOSITORY, openPage } from "../harness.js";

export const EXAMPLE_DIRECTORY = join(REPOSITORY, "examples/cameras");
/** The border of each camera's picture, as ffmpeg names it and as RGB. */
export const CAMERA_COLOURS = [
  ["red", [255, 0, 0]],
  ["green", [0, 128, 0]],
  ["blue", [0, 0, 255]],
  ["yellow", [255, 255, 0]],
];

/** The page imports the player from a CDN. The tests answer that request with the npm package. */
const bundle = await build({
  entryPoints: ["@moq/watch/element"],
  absWorkingDir: import.meta.dirname,
  bundle: true,
  format: "esm",
  write: false,
});

/** Runs in the page. Records the timestamp of every decoder output in `window.decoded`. */
function recordDecoderOutputs() {
  window.decoded = { VideoDecoder: [], AudioDecoder: [] };
  for (const name of Object.keys(window.decoded)) {
    window[name] = class extends window[name] {
      constructor({ output, error }) {
        super({ error, output: (frame) => window.decoded[name].push(frame.timestamp) && output(frame) });
      }
    };
  }
}

/** Opens the page on `gatewayUrl`. `transport` is "WebTransport" or "WebSocket"; the other is disabled. */
export async function openPlayer(test, gatewayUrl, transport) {
  const { page } = await openPage(test, "about:blank");
  await page.route("https://esm.sh/**", (route) =>
    route.fulfill({ body: bundle.outputFiles[0].text, contentType: "text/javascript" }),
  );
  await page.addInitScript(recordDecoderOutputs);
  await page.addInitScript(
    transport === "WebSocket" ? "delete window.WebTransport" : "delete window.WebSocket; delete window.WebSocketStream",
  );
  await page.goto(`${pathToFileURL(join(EXAMPLE_DIRECTORY, "index.html"))}?gateway=${gatewayUrl}`);
  return page;
}

/** Clicks the button of camera `index`, and returns the milliseconds until the canvas shows its picture. */
export function selectCamera(page, index) {
  return waitForPicture(page, index, true);
}

/** Returns the milliseconds until the canvas shows the colour of camera `index`. */
export function waitForPicture(page, index, shouldClick = false) {
  const clickAndWait = async ([index, expectedColour, shouldClick]) => {
    const context = document.querySelector("canvas").getContext("2d");
    const isShown = () => {
      const pixel = context.getImageData(8, 8, 1, 1).data;
      return expectedColour.every((value, channel) => Math.abs(pixel[channel] - value) < 48);
    };
    const clickTime = performance.now();
    if (shouldClick) document.querySelectorAll("button")[index].click();
    while (!isShown()) {
      if (performance.now() - clickTime > 30_000) throw new Error(`camera ${index + 1} shows no picture after 30 s`);
      await new Promise((resolve) => setTimeout(resolve, 1));
    }
    return performance.now() - clickTime;
  };
  return page.evaluate(clickAndWait, [index, CAMERA_COLOURS[index][1], shouldClick]);
}
