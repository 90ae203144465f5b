// Numbers with units.

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const shortFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

export function formatCompact(value) {
  return compactFormat.format(Math.round(value));
}

/** Returns, for example, "1 track" or "1,200 tracks". */
export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatBytes(byteCount) {
  return formatScaled(byteCount, [["B", 1024], ["KiB", 1024], ["MiB", 1024], ["GiB"]]);
}

export function formatBitRate(bytesPerSecond) {
  return formatScaled(bytesPerSecond * 8, [["bit/s", 1000], ["kbit/s", 1000], ["Mbit/s", 1000], ["Gbit/s"]]);
}

export function formatDuration(milliseconds) {
  return formatScaled(milliseconds, [["ms", 1000], ["s", 60], ["min", 60], ["h", 24], ["days"]]);
}

/** Each of `units` is a name and the number of that unit in the next one. */
function formatScaled(value, [[name, factor], ...largerUnits]) {
  return value >= factor ? formatScaled(value / factor, largerUnits) : `${shortFormat.format(value)} ${name}`;
}
