// Positions relays on a disc of radius 1: one sector for each region, and one ring for each
// distance from the relays that link regions. A ring with many relays has several rows.

const INNER_RADIUS = 0.3;
const OUTER_RADIUS = 0.95;
/** The share of a sector's angle that its relays use. */
const SECTOR_FILL = 0.86;
const MAX_NODE_SPACING = 0.075;

/** Returns `{ sectors, nodes, depths }`. A node is `{ angle, radius, spacing }`, in the order of `relays`. */
export function computeLayout({ relays, links }) {
  const depths = computeDepths(relays, links);
  const maxDepth = Math.max(1, ...depths);
  const ringWidth = (OUTER_RADIUS - INNER_RADIUS) / maxDepth;
  const regions = [...Map.groupBy(relays.keys(), (index) => relays[index].region)];
  const nodes = new Array(relays.length);
  let startAngle = 0.8 * Math.PI;
  const sectors = regions.map(([name, members]) => {
    // Half of the circle is shared equally, and half by relay count.
    const width = Math.PI / regions.length + (Math.PI * members.length) / relays.length;
    const sector = { name, angle: startAngle + width / 2, width };
    startAngle += width;
    for (const [depth, ring] of Map.groupBy(members, (index) => depths[index])) {
      const ringNodes = layOutRing(ring.length, sector, INNER_RADIUS + depth * ringWidth, ringWidth);
      ring.forEach((relayIndex, index) => (nodes[relayIndex] = ringNodes[index]));
    }
    return sector;
  });
  return { sectors, nodes, depths };
}

/** Fills rows from `outerRadius` inward, within 70% of `ringWidth`. */
function layOutRing(count, sector, outerRadius, ringWidth) {
  const arcLength = sector.width * SECTOR_FILL * outerRadius;
  const bandWidth = 0.7 * Math.min(ringWidth, outerRadius);
  const spacing = Math.min(MAX_NODE_SPACING, Math.sqrt((arcLength * bandWidth) / count));
  const rowCount = Math.ceil((count * spacing) / arcLength);
  return Array.from({ length: count }, (_, index) => ({
    angle: sector.angle + ((index + 0.5) / count - 0.5) * sector.width * SECTOR_FILL,
    radius: outerRadius - (index % rowCount) * spacing,
    spacing,
  }));
}

/** Returns each relay's hop count from the nearest relay that has a link to another region. */
function computeDepths(relays, links) {
  const neighbours = relays.map(() => []);
  for (const [first, second] of links) {
    neighbours[first].push(second);
    neighbours[second].push(first);
  }
  const isBorder = (index) => neighbours[index].some((other) => relays[other].region !== relays[index].region);
  const borderRelays = [...relays.keys()].filter(isBorder);
  const depths = new Map((borderRelays.length > 0 ? borderRelays : [0]).map((index) => [index, 0]));
  // A map's iterator also visits the entries that are added meanwhile, so this is breadth-first.
  for (const [index, depth] of depths) {
    for (const other of neighbours[index]) if (!depths.has(other)) depths.set(other, depth + 1);
  }
  return relays.map((_, index) => depths.get(index) ?? 0);
}
