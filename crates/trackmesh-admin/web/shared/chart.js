// A line chart over time.

import { getColor, resetCanvas } from "./dom.js";

const MARGIN = { top: 14, right: 14, bottom: 20, left: 68 };
const TICK_COUNT = 4;

/**
 * Draws `series` (`{ color, points: [[x, y]] }`) for x from `minX` to `maxX`, and a vertical line
 * for each of `markers` (`{ x, label }`). `formatX` and `formatY` label the axes.
 */
export function drawChart(canvas, { series, markers = [], minX, maxX, formatX, formatY }) {
  const { context, width, height } = resetCanvas(canvas);
  const isVisible = (x) => x >= minX && x <= maxX;
  const lines = series.map(({ color, points }) => ({ color, points: points.filter(([x]) => isVisible(x)) }));
  const highestY = Math.max(TICK_COUNT, ...lines.flatMap(({ points }) => points.map(([, y]) => y)));
  const [stepX, stepY] = [computeTickStep(maxX - minX), computeTickStep(highestY)];
  const maxY = Math.ceil(highestY / stepY) * stepY;
  const scaleX = (x) => MARGIN.left + ((x - minX) / (maxX - minX)) * (width - MARGIN.left - MARGIN.right);
  const scaleY = (y) => height - MARGIN.bottom - (y / maxY) * (height - MARGIN.top - MARGIN.bottom);
  const tracePath = (points) => {
    context.beginPath();
    for (const [x, y] of points) context.lineTo(scaleX(x), scaleY(y));
  };

  Object.assign(context, { strokeStyle: getColor("border"), fillStyle: getColor("muted"), textAlign: "right" });
  for (let y = 0; y <= maxY; y += stepY) {
    tracePath([[minX, y], [maxX, y]]);
    context.stroke();
    context.fillText(formatY(y), MARGIN.left - 6, scaleY(y) + 4);
  }
  context.textAlign = "center";
  for (let x = Math.ceil(minX / stepX) * stepX; x <= maxX; x += stepX) {
    context.fillText(formatX(x), scaleX(x), height - 4);
  }

  context.strokeStyle = context.fillStyle = getColor("danger");
  for (const { x, label } of markers.filter((marker) => isVisible(marker.x))) {
    tracePath([[x, 0], [x, maxY]]);
    context.stroke();
    context.fillText(label, scaleX(x), MARGIN.top - 4);
  }

  context.lineWidth = 2;
  for (const { color, points } of lines.filter((line) => line.points.length > 0)) {
    context.strokeStyle = getColor(color);
    context.fillStyle = `${getColor(color)}1c`;
    tracePath([[points[0][0], 0], ...points, [points.at(-1)[0], 0]]);
    context.fill();
    tracePath(points);
    context.stroke();
  }
}

/** Returns 1, 2 or 5 times a power of ten, so that `range` has at most `TICK_COUNT` steps. */
function computeTickStep(range) {
  const magnitude = 10 ** Math.floor(Math.log10(range / TICK_COUNT));
  return [1, 2, 5, 10].map((factor) => factor * magnitude).find((step) => step * TICK_COUNT >= range);
}
