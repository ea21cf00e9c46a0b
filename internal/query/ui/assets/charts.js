/** Column charts. */

import { createElement, createLink, setAttributes, setStyle } from "./dom.js";
import { formatCompact, formatQuantity, formatSeconds, formatTime } from "./format.js";

/** @import {Bucket, Histogram} from "./types.js" */
/**
 * @typedef {object} ColumnData
 * @property {number} value
 * @property {string} text Describes the values in the tooltip.
 * @property {number} [failedValue] A part of value that is drawn in red.
 * @property {number} [medianValue] A part of value that is drawn in a darker shade.
 * @property {string} [href]
 */

/** The number of buckets in a chart over time. */
export const chartBucketCount = 144;

/** @param {number} part @param {number} whole */
const formatPercentage = (part, whole) => `${(100 * part) / (whole || 1)}%`;

/** @param {ColumnData} data @param {number} maximum */
function createColumn({ value, text, failedValue, medianValue, href }, maximum) {
  const part = setStyle(createElement(medianValue === undefined ? "div.failed" : "div.median"),
    { height: formatPercentage(medianValue ?? failedValue ?? 0, value) });
  const column = setStyle(createElement("div.column", part),
    { height: value > 0 ? `max(2px, ${formatPercentage(value, maximum)})` : "0" });
  return setAttributes(href ? createLink(href, column) : createElement("div", column), { title: text });
}

/** @param {HTMLElement[]} columns @param {string[]} labels */
const createChart = (columns, labels) => createElement("div", createElement("div.chart", columns),
  createElement("div.spread.muted.small", labels.map((label) => createElement("span", label))));

/**
 * Charts the last chartBucketCount of buckets. Those that are not sealed are dimmed.
 * @param {Bucket[]} buckets @param {(bucket: Bucket) => ColumnData} getData
 */
export function createBucketChart(buckets, getData, formatValue = formatCompact) {
  const shown = buckets.slice(-chartBucketCount);
  const values = shown.map(getData);
  const maximum = Math.max(...values.map(({ value }) => value));
  const columns = shown.map(({ start, state }, index) => {
    const text = `${formatTime(start)}: ${values[index].text}${state === "sealed" ? "" : " so far"}`;
    const column = createColumn({ ...values[index], text }, maximum);
    column.classList.toggle("dimmed", state !== "sealed");
    return column;
  });
  const last = shown[shown.length - 1];
  const [start, end] = [shown[0].start, last.end].map((time) => `${formatTime(time).slice(5, 16)} UTC`);
  return createChart(columns, [start, `max. ${formatValue(maximum)}`, last.state === "open" ? "now" : end]);
}

/** Charts histogram on a logarithmic axis. @param {Histogram} histogram */
export function createHistogramChart({ bins }) {
  if (bins.length === 0) return createElement("p.muted", "These traces have no root span, and so no duration.");
  /** The added microsecond gives zero a position. @param {number} seconds */
  const getPosition = (seconds) => Math.log(seconds + 1e-6);
  const [first, last] = [bins[0].from_seconds, bins[bins.length - 1].to_seconds];
  const width = getPosition(last) - getPosition(first);
  const maximum = Math.max(...bins.map((bin) => bin.count));
  const columns = bins.map(({ from_seconds: from, to_seconds: to, count }) => {
    const text = `${formatSeconds(from)} to ${formatSeconds(to)}: ${formatQuantity(count, "trace")}`;
    return setStyle(createColumn({ value: count, text }, maximum), {
      position: "absolute", height: "100%",
      left: formatPercentage(getPosition(from) - getPosition(first), width),
      width: formatPercentage(getPosition(to) - getPosition(from), width),
    });
  });
  const middle = Math.exp(getPosition(first) + width / 2) - 1e-6;
  return createChart(columns, [first, middle, last].map(formatSeconds));
}
