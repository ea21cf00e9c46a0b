import { fetchBuckets, fetchJSON, formatRoute } from "../api.js";
import { createBucketChart } from "../charts.js";
import { createCard, createClippedText, createTable, createTraceLink } from "../components.js";
import { createElement, renderAsynchronously } from "../dom.js";
import { createFilterForm } from "../filters.js";
import { formatCount, formatSeconds } from "../format.js";

/** @import {LateReport, LateSpans} from "../types.js" */

/** The default range starts at this many buckets with late spans before the present. */
const defaultBucketCount = 6;
const maxRowCount = 50;

/** Lateness is capped at the lookback. @param {LateSpans} late @param {string} text */
const markLowerBound = (late, text) => (late.beyond_lookback ? `≥ ${text}` : text);

/** @param {Record<string, string>} query */
async function renderServices(query) {
  /** @type {LateReport} */
  const report = await fetchJSON(["late"], { ...query, summary: "true" });
  const { services } = report;
  const title = `Services that miss the ${report.window} window` +
    (services.length > maxRowCount ? `: the first ${maxRowCount} of ${formatCount(services.length)}` : "");
  return createCard(title, createTable(services.slice(0, maxRowCount), "None.", [
    { title: "Service", render: (late) => createClippedText(late.service) },
    { title: "Sample trace", render: (late) => late.sample_trace_ids.slice(0, 1).map(createTraceLink) },
    { title: "Late spans", isNumber: true, render: (late) => formatCount(late.count) },
    { title: "Late by p50", isNumber: true, render: (late) => formatSeconds(late.lateness.p50_seconds) },
    { title: "p99", isNumber: true, render: (late) => formatSeconds(late.lateness.p99_seconds) },
    { title: "Max.", isNumber: true, render: (late) => markLowerBound(late, formatSeconds(late.max_lateness_seconds)) },
    { title: "Window for 99%", isNumber: true, render: (late) => markLowerBound(late, late.window_for_p99) },
    { title: "Window for all", isNumber: true, render: (late) => markLowerBound(late, late.window_for_all) },
  ]));
}

/** @param {Record<string, string>} query */
export async function renderLateSpans(query) {
  const buckets = await fetchBuckets();
  query.from ??= (buckets.filter((bucket) => bucket.late_span_count > 0).at(-defaultBucketCount) ?? buckets[0]).start;
  return [
    createElement("h1", "Late spans"),
    createCard("Late spans per bucket", createBucketChart(buckets, (bucket) =>
      ({ value: bucket.late_span_count, href: formatRoute("late", { from: bucket.start, to: bucket.end }) }))),
    createFilterForm("late", query, [
      { name: "from", label: "From (UTC)", type: "datetime-local" },
      { name: "to", label: "To (default: now)", type: "datetime-local" },
      { name: "service", label: "Service" },
    ]),
    renderAsynchronously(() => renderServices(query)),
  ];
}
