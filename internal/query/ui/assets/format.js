/** Formats numbers and times. Times are in UTC, so that a shared URL reads the same for everyone. */

const exactFormat = new Intl.NumberFormat("en-US");
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/** @type {[name: string, seconds: number][]} */
const longUnits = [["d", 86_400], ["h", 3600], ["min", 60], ["s", 1]];
/** @type {[name: string, seconds: number][]} */
const shortUnits = [["s", 1], ["ms", 1e-3], ["µs", 1e-6], ["ns", 1e-9]];

/** @param {number} count */
export const formatCount = (count) => exactFormat.format(count);

/** Returns count and noun, which gains an s unless count is 1. @param {number} count @param {string} noun */
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @param {number} value */
export const formatCompact = (value) => compactFormat.format(value);

/** @param {number} byteCount */
export const formatBytes = (byteCount) => `${formatCount(Number((byteCount / 2 ** 20).toFixed(1)))} MiB`;

/** @param {string} time In RFC 3339 and UTC. */
export const formatTime = (time) => time.slice(0, 19).replace("T", " ");

/**
 * Returns the arrival of a flow's first representative or, if the response lacks that, names its bucket.
 * @param {{first_seen: string, first_arrival?: string | null, bucket?: string, window_start?: string}} flow
 */
export function formatFirstSeen({ first_seen: firstBucket, first_arrival: firstArrival, bucket, window_start: start }) {
  const arrival = bucket === firstBucket ? start : firstArrival;
  return arrival ? formatTime(arrival) : `in bucket ${formatTime(firstBucket)}`;
}

/** Returns three significant digits below a minute, and otherwise the two largest units. @param {number} seconds */
export function formatSeconds(seconds) {
  const sign = seconds < 0 ? "-" : "";
  const rounded = Number(Math.abs(seconds).toPrecision(3));
  if (rounded < 60) {
    const unit = shortUnits.find(([, size]) => rounded >= size);
    return unit ? `${sign}${formatCompact(rounded / unit[1])} ${unit[0]}` : "0";
  }
  const whole = Math.round(Math.abs(seconds));
  const index = longUnits.findIndex(([, size]) => whole >= size);
  const [[name, size], [minorName, minorSize]] = longUnits.slice(index);
  const minorCount = Math.floor((whole % size) / minorSize);
  const major = `${sign}${formatCount(Math.floor(whole / size))} ${name}`;
  return minorCount > 0 ? `${major} ${minorCount} ${minorName}` : major;
}

/**
 * Marks a percentile as an estimate, since it comes from the bins of histogram.
 * @param {import("./types.js").Histogram} histogram @param {"p50" | "p99"} percentile
 */
export function formatPercentile(histogram, percentile) {
  const seconds = histogram[`${percentile}_seconds`];
  return seconds === null ? "–" : `≈ ${formatSeconds(seconds)}`;
}

/** Returns a stable colour that is not red, which marks errors. @param {string} service */
export function getServiceColor(service) {
  let hash = 0;
  for (const character of service) hash = Math.imul(hash ^ character.charCodeAt(0), 0x9e3779b1) >>> 0;
  return `oklch(0.7 0.13 ${70 + ((hash >>> 8) % 250)})`;
}
