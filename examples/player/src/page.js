// Connects the page's parameters and controls to a `Player`. Names from the gateway only ever become text.

import { MAX_PREVIEWS, Player } from "./player.js";

const BACK_MS = 10_000;
/** Bounds the buttons, because a prefix may have thousands of broadcasts. */
const MAX_CAMERAS = 100;
const UNIT_MS = { ms: 1, s: 1000, m: 60_000, h: 3_600_000 };

const find = (selector) => document.querySelector(selector);
const isPressed = (button) => button.ariaPressed === "true";

function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function parseOptions(parameters) {
  if (!window.VideoDecoder) throw new Error("This browser has no WebCodecs, or the page is on neither HTTPS nor localhost.");
  const gateway = parameters.get("gateway") ?? "http://127.0.0.1:4450/";
  if (!/^https?:\/\//.test(gateway) || !URL.canParse(gateway)) throw new Error(`gateway is "${gateway}", and must be an http or https URL.`);
  const url = new URL(gateway);
  if (parameters.has("jwt")) url.searchParams.set("jwt", parameters.get("jwt"));
  const rewind = parameters.get("rewind") ?? url.searchParams.get("rewind") ?? "0s";
  const [, count, unit] = rewind.match(/^(\d+)(ms|s|m|h)$/) ?? [];
  if (!unit) throw new Error(`rewind is "${rewind}", and must be a duration such as 60s.`);
  return { url, prefix: parameters.get("prefix") ?? "", camera: parameters.get("camera") ?? undefined, rewindMs: count * UNIT_MS[unit] };
}

/** The button of each camera. */
const cameraButtons = new Map();

function createCameraButton(player, camera) {
  const [button, canvas] = [document.createElement("button"), document.createElement("canvas")];
  button.append(canvas, camera.replace(/\.hang$/, ""));
  button.addEventListener("click", () => player.selectCamera(camera));
  return button;
}

function showCameras(player) {
  // The buttons stay while the player has no session.
  const cameras = player.cameras.length > 0 ? player.cameras.slice(0, MAX_CAMERAS) : [...cameraButtons.keys()];
  if (JSON.stringify(cameras) !== JSON.stringify([...cameraButtons.keys()])) {
    const entries = cameras.map((camera) => [camera, cameraButtons.get(camera) ?? createCameraButton(player, camera)]);
    cameraButtons.clear();
    entries.forEach((entry) => cameraButtons.set(...entry));
    find("#cameras").replaceChildren(...cameraButtons.values());
  }
  [...cameraButtons].forEach(([camera, button], index) => {
    button.ariaPressed = camera === player.camera;
    button.firstChild.hidden = index >= MAX_PREVIEWS || !isPressed(find("#wall"));
  });
}

function formatRendition({ name, config }) {
  return config.codedHeight ? `${config.codedHeight}p` : name;
}

function showRenditions({ main, fixedRendition }) {
  const [select, renditions] = [find("#rendition"), main?.renditions.toReversed() ?? []];
  const names = JSON.stringify(renditions.map(({ name }) => name));
  if (renditions.length === 0 || select.dataset.names === names) return;
  select.dataset.names = names;
  const createOption = (rendition) => new Option(formatRendition(rendition), rendition.name, false, rendition.name === fixedRendition);
  select.replaceChildren(select.options[0], ...renditions.map(createOption));
}

function describeProblem({ main, camera, cameras, transport, prefix, connectionProblem, isPaused }) {
  if (isPaused) return;
  if (!transport) return connectionProblem ?? "Connecting.";
  if (!main && !cameras.includes(camera)) return camera ? `Waiting for ${camera}.` : `Waiting for a broadcast below /${prefix}.`;
  if (main?.catalog.renditions && main.renditions.length === 0) return "This broadcast has no video that the browser can decode.";
  if (main?.video.error) return `The video does not decode: ${main.video.error.message}`;
}

function showState(player) {
  const [video, delay] = [player.main?.video, player.getDelay()];
  showCameras(player);
  showRenditions(player);
  setText(find("#pause"), player.isPaused ? "Resume" : "Pause");
  find("#live").ariaPressed = delay === 0;
  const statistics = [delay > 0 ? `${Math.round(delay / 1000)} s behind live` : "Live"];
  if (video?.rendition) statistics.push(formatRendition(video.rendition), `${video.countRecentFrames()} frames/s`);
  if (player.transport) statistics.push(`${player.transport} to ${player.host}`);
  setText(find("#statistics"), statistics.join(" · "));
  setText(find("[role=status]"), describeProblem(player) ?? player.message);
}

function startPlayer(parameters) {
  const findPreviewCanvas = (camera) => (isPressed(find("#wall")) ? cameraButtons.get(camera)?.firstChild : undefined);
  const player = new Player({ ...parseOptions(parameters), canvas: find("#picture"), findPreviewCanvas });
  if (player.prefix) setText(find("h1"), player.prefix);
  find("#wall").ariaPressed = parameters.has("previews");
  let audioContext;
  const actions = {
    pause: () => (player.isPaused ? player.resume() : player.pause()),
    back: () => player.seek(player.getDelay() + BACK_MS),
    live: () => player.getDelay() > 0 && player.seek(0),
    wall: (button) => (button.ariaPressed = !isPressed(button)),
    sound: (button) => {
      button.ariaPressed = !isPressed(button);
      player.audioContext = isPressed(button) ? (audioContext ??= new AudioContext()) : undefined;
    },
  };
  for (const [id, action] of Object.entries(actions)) find(`#${id}`).addEventListener("click", ({ target }) => action(target));
  find("#rendition").addEventListener("change", ({ target }) => (player.fixedRendition = target.value));
  const drawFrame = () => requestAnimationFrame(drawFrame) && player.advance();
  drawFrame();
  // A hidden page gets no animation frames, and its sound continues.
  setInterval(() => (player.advance(), showState(player)), 50);
  return player;
}

try {
  window.player = startPlayer(new URLSearchParams(location.search));
} catch (error) {
  setText(find("[role=status]"), error.message);
}
