/** Column charts. */

import { createElement, createLink, setAttributes, setStyle } from "./dom.js";
import { formatCompact, formatCount, formatSeconds, formatTime } from "./format.js";

/** @import {Bucket, Histogram} from "./types.js" */
/** @typedef {{value: number, failedValue?: number, isDimmed?: boolean, href?: string}} ColumnData */

/** The number of buckets in a chart over time. */
export const chartBucketCount = 144;

/** @param {(ColumnData & {label: string})[]} columns @param {string} firstLabel @param {string} lastLabel */
function createChart(columns, firstLabel, lastLabel) {
  const maximum = Math.max(...columns.map((column) => column.value));
  const elements = columns.map(({ value, failedValue = 0, isDimmed, href, label }) => {
    const failed = setStyle(createElement("div.failed"), { height: `${(100 * failedValue) / (value || 1)}%` });
    const column = setStyle(createElement(isDimmed ? "div.column.dimmed" : "div.column", failed),
      { height: value > 0 ? `max(2px, ${(100 * value) / maximum}%)` : "0" });
    return setAttributes(href ? createLink(href, column) : createElement("div", column),
      { title: `${label}: ${formatCount(value)}` });
  });
  const labels = [firstLabel, `maximum ${formatCompact(maximum)}`, lastLabel];
  return createElement("div", createElement("div.chart", elements),
    createElement("div.spread.muted.small", labels.map((label) => createElement("span", label))));
}

/** Charts the last chartBucketCount of buckets. @param {Bucket[]} buckets @param {(b: Bucket) => ColumnData} getData */
export function createBucketChart(buckets, getData) {
  const shown = buckets.slice(-chartBucketCount);
  const columns = shown.map((bucket) =>
    ({ label: formatTime(bucket.start), isDimmed: bucket.state !== "sealed", ...getData(bucket) }));
  return createChart(columns, formatTime(shown[0].start), `${formatTime(shown[shown.length - 1].end)} UTC`);
}

/** Returns the upper bound of the bin that starts at microseconds. @param {number} microseconds */
const getBinEnd = (microseconds) => microseconds + Math.max(1, 2 ** Math.floor(Math.log2(microseconds) - 1));

/** Charts a histogram with its empty bins. There are two bins for each power of two. @param {Histogram} histogram */
export function createHistogramChart({ bins }) {
  if (bins.length === 0) return createElement("p.muted", "These traces have no root span.");
  const counts = new Map(bins.map((bin) => [Math.round(bin.from_seconds * 1e6), bin.count]));
  const [first, end] = [bins[0].from_seconds, bins[bins.length - 1].to_seconds];
  const columns = [];
  for (let start = Math.round(first * 1e6); start < Math.round(end * 1e6); start = getBinEnd(start)) {
    const label = `${formatSeconds(start / 1e6)} to ${formatSeconds(getBinEnd(start) / 1e6)}`;
    columns.push({ label, value: counts.get(start) ?? 0 });
  }
  return createChart(columns, formatSeconds(first), formatSeconds(end));
}
