/** Formats numbers and times. Times are in UTC, so that a shared URL reads the same for everyone. */

const exactFormat = new Intl.NumberFormat("en-US");
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} count */
export const formatCount = (count) => exactFormat.format(count);

/** @param {number} value */
export const formatCompact = (value) => compactFormat.format(value);

/** @param {number} byteCount */
export const formatBytes = (byteCount) => `${formatCount(Number((byteCount / 2 ** 20).toFixed(1)))} MiB`;

/** @param {string} time In RFC 3339 and UTC. */
export const formatTime = (time) => time.slice(0, 19).replace("T", " ");

/** @param {number} seconds */
export function formatSeconds(seconds) {
  if (seconds === 0) return "0";
  if (Math.abs(seconds) < 0.001) return `${formatCompact(seconds * 1e6)} µs`;
  return Math.abs(seconds) < 1 ? `${formatCompact(seconds * 1e3)} ms` : `${formatCompact(seconds)} s`;
}

/** Returns a stable colour that is not red, which marks errors. @param {string} service */
export function getServiceColor(service) {
  let hash = 0;
  for (const character of service) hash = Math.imul(hash ^ character.charCodeAt(0), 0x9e3779b1) >>> 0;
  return `oklch(0.7 0.13 ${70 + ((hash >>> 8) % 250)})`;
}
