// Draws the mesh, and one track's tree on top of it.

import { computeLayout } from "./map-layout.js";
import { getColor, resetCanvas } from "./shared/dom.js";

const MARGIN = 22;
const MAX_CLICK_DISTANCE = 14;

export class MeshMap {
  #canvas;
  #mesh;
  #layout;
  #context;
  /** `{ x, y, radius }` of each relay, in CSS pixels. */
  #points = [];
  #state;
  #hoveredRelay;

  /** `mesh` is `{ relays, links }`. `onSelect(index)` is called when a relay is clicked. */
  constructor(canvas, mesh, onSelect) {
    this.#canvas = canvas;
    this.#mesh = mesh;
    this.#layout = computeLayout(mesh);
    canvas.onclick = (event) => {
      const relay = this.#findRelay(event);
      if (relay !== undefined) onSelect(relay);
    };
    canvas.onpointermove = (event) => {
      const relay = this.#findRelay(event);
      if (relay === this.#hoveredRelay) return;
      this.#hoveredRelay = relay;
      canvas.style.cursor = relay === undefined ? "" : "pointer";
      this.drawMap(this.#state);
    };
  }

  /** `tree` and `viewerPath` list `{ relay, parent }`; relays are indexes. */
  drawMap(state) {
    const { tree, viewerPath, stoppedRelays, selectedRelay } = (this.#state = state);
    const { context, width, height } = resetCanvas(this.#canvas);
    this.#context = context;
    const [radiusX, radiusY] = [width / 2 - MARGIN, height / 2 - MARGIN];
    const toPoint = (angle, radius) => ({
      x: width / 2 + Math.cos(angle) * radius * radiusX,
      y: height / 2 + Math.sin(angle) * radius * radiusY,
    });
    this.#points = this.#layout.nodes.map(({ angle, radius, spacing }) => ({
      ...toPoint(angle, radius),
      radius: Math.max(1.2, 0.24 * spacing * Math.min(radiusX, radiusY)),
    }));
    for (const sector of this.#layout.sectors) this.#drawSector(sector, toPoint);

    const stoppedSet = new Set(stoppedRelays);
    const links = this.#mesh.links.filter((link) => !link.some((relay) => stoppedSet.has(relay)));
    const listLinks = (nodes) => nodes.filter((node) => node.parent !== null).map((node) => [node.parent, node.relay]);
    const listRelays = (nodes) => nodes.map((node) => node.relay);
    const origins = listRelays(tree.filter((node) => node.parent === null));
    // Lines become fainter as they become more numerous, so that a large mesh stays readable.
    const getDepth = (link) => Math.max(...link.map((relay) => this.#layout.depths[relay]));
    for (const ringLinks of Map.groupBy(links, getDepth).values()) {
      this.#drawLinks(ringLinks, "muted", 1, Math.min(0.22, 2.5 / Math.sqrt(ringLinks.length)));
    }
    this.#drawLinks(listLinks(tree), "accent", tree.length > 150 ? 1 : 2, Math.min(0.9, 9 / Math.sqrt(tree.length)));
    this.#drawRelays([...this.#points.keys()], "idle");
    this.#drawRelays(listRelays(tree), "accent", tree.length > 150 ? 2.5 : 4);
    this.#drawLinks(listLinks(viewerPath), "secondary", 4, 1);
    this.#drawRelays(listRelays(viewerPath), "secondary", 7);
    this.#drawRelays(origins, "warning", 8);
    this.#drawRelays(stoppedRelays, "danger", 7);
    this.#drawSelection(selectedRelay);

    const labels = new Map([this.#hoveredRelay ?? selectedRelay, selectedRelay].map((relay) => [relay, "text"]));
    for (const relay of listRelays(viewerPath.slice(-1))) labels.set(relay, "secondary");
    for (const relay of origins) labels.set(relay, "warning");
    for (const relay of stoppedRelays.slice(0, 8)) labels.set(relay, "danger");
    for (const [relay, color] of labels) this.#drawLabel(relay, color);
  }

  #drawSector({ name, angle, width }, toPoint) {
    const context = this.#context;
    const angles = Array.from({ length: 65 }, (_, index) => angle + (index / 64 - 0.5) * (width - 0.025));
    const outline = [...angles.map((step) => toPoint(step, 1)), ...angles.reverse().map((step) => toPoint(step, 0.22))];
    context.beginPath();
    for (const { x, y } of outline) context.lineTo(x, y);
    context.fillStyle = `${getColor("raised")}90`;
    context.fill();

    // The name follows the rim, and reads from left to right.
    const [center, next] = [toPoint(angle, 1.03), toPoint(angle + 0.01, 1.03)];
    Object.assign(context, { fillStyle: getColor("muted"), textAlign: "center", textBaseline: "middle" });
    context.save();
    context.translate(center.x, center.y);
    context.rotate(Math.atan((next.y - center.y) / (next.x - center.x)));
    context.fillText(name, 0, 0);
    context.restore();
  }

  #drawLinks(links, color, lineWidth, globalAlpha) {
    const context = Object.assign(this.#context, { strokeStyle: getColor(color), lineWidth, globalAlpha });
    context.beginPath();
    for (const [first, second] of links) {
      context.moveTo(this.#points[first].x, this.#points[first].y);
      context.lineTo(this.#points[second].x, this.#points[second].y);
    }
    context.stroke();
    context.globalAlpha = 1;
  }

  #drawRelays(relays, color, minRadius = 0) {
    this.#context.fillStyle = getColor(color);
    for (const relay of relays) {
      this.#traceCircle(relay, Math.max(minRadius, this.#points[relay].radius));
      this.#context.fill();
    }
  }

  #drawSelection(relay) {
    this.#traceCircle(relay, 12);
    Object.assign(this.#context, { strokeStyle: getColor("text"), lineWidth: 1.5 }).stroke();
  }

  #drawLabel(relay, color) {
    const { x, y } = this.#points[relay];
    const context = Object.assign(this.#context, { font: "600 12px system-ui, sans-serif", lineWidth: 5 });
    Object.assign(context, { strokeStyle: getColor("panel"), fillStyle: getColor(color) });
    const { id } = this.#mesh.relays[relay];
    const halfWidth = context.measureText(id).width / 2;
    const labelX = Math.min(Math.max(x, halfWidth), this.#canvas.clientWidth - halfWidth);
    context.strokeText(id, labelX, y - 22);
    context.fillText(id, labelX, y - 22);
  }

  #traceCircle(relay, radius) {
    this.#context.beginPath();
    this.#context.arc(this.#points[relay].x, this.#points[relay].y, radius, 0, 2 * Math.PI);
  }

  #findRelay({ offsetX, offsetY }) {
    const distances = this.#points.map(({ x, y }) => Math.hypot(x - offsetX, y - offsetY));
    const minDistance = Math.min(...distances);
    return minDistance <= MAX_CLICK_DISTANCE ? distances.indexOf(minDistance) : undefined;
  }
}
