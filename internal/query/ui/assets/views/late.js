import { fetchJSON } from "../api.js";
import { fetchBuckets } from "../buckets.js";
import { createBucketChart } from "../charts.js";
import { createCard, createClippedText, createPercentile, createTraceLink } from "../components.js";
import { createElement } from "../dom.js";
import { createFilterForm } from "../filters.js";
import { formatCount, formatQuantity, formatSeconds, formatTime } from "../format.js";
import { renderGrowingList } from "../lists.js";
import { renderAsynchronously } from "../loading.js";
import { formatRoute } from "../routes.js";
import { matchesService } from "../service_filter.js";
import { createTable } from "../tables.js";

/** @import {Column} from "../tables.js" */
/** @import {LateReport, LateSpans} from "../types.js" */

const firstRowCount = 50;

/** Lateness is capped at the lookback. @param {LateSpans} late @param {string} text */
const markLowerBound = (late, text) => (late.beyond_lookback ? `≥ ${text}` : text);

/** @param {LateSpans} late */
const formatP99Window = (late) =>
  (late.window_for_p99 === late.window_for_all ? markLowerBound(late, late.window_for_p99) : late.window_for_p99);

/** @param {string} time In RFC 3339, with any offset. */
const formatQueryTime = (time) => formatTime(new Date(time).toJSON() ?? time);

/** @param {number} count */
const createErrorCount = (count) => createElement(count > 0 ? "b.bad" : "span", formatCount(count));

/** @type {Column<LateSpans>[]} */
const columns = [
  { title: "Service", render: (late) => createClippedText(late.service) },
  { title: "Sample trace", render: (late) => late.sample_trace_ids.slice(0, 1).map(createTraceLink) },
  { title: "Late spans", isNumber: true, render: (late) => formatCount(late.count) },
  { title: "With errors", isNumber: true, render: (late) => createErrorCount(late.error_count) },
  { title: "Late by p50", isNumber: true, render: (late) => createPercentile(late.lateness, "p50") },
  { title: "p99", isNumber: true, render: (late) => createPercentile(late.lateness, "p99") },
  { title: "Max.", isNumber: true, render: (late) => markLowerBound(late, formatSeconds(late.max_lateness_seconds)) },
  { title: "Window for 99%", isNumber: true, render: formatP99Window },
  { title: "Window for all", isNumber: true, render: (late) => markLowerBound(late, late.window_for_all) },
];

/** @param {Record<string, string>} query @param {LateReport} report */
function describeRange({ from, to }, report) {
  if (!from && !to) return "In all retained buckets.";
  const isShortened = Date.parse(report.from) > Date.parse(from);
  if (isShortened) from = report.from;
  return `In the buckets from ${from ? `${formatQueryTime(from)} UTC` : "the oldest"} ` +
    `to ${to ? formatQueryTime(to) : "now"}.${isShortened ? " Earlier buckets are not retained." : ""}`;
}

/** @param {Record<string, string>} query */
const renderChart = async ({ service }) => createBucketChart(await fetchBuckets(), (bucket) => ({
  value: bucket.late_span_count, text: formatQuantity(bucket.late_span_count, "late span"),
  href: formatRoute("late", { from: bucket.start, to: bucket.end, service }),
}));

/** The default range is that of `flowdedup late`. @param {Record<string, string>} query */
export async function renderLateSpans(query) {
  /** @type {string[]} */
  let serviceNames = [];
  return [
    createElement("h1", "Late spans"),
    createCard("Late spans of all services per bucket", renderAsynchronously(() => renderChart(query))),
    createFilterForm("late", query, [
      { name: "from", label: "From (UTC; default: oldest bucket)", type: "datetime-local" },
      { name: "to", label: "To (default: now)", type: "datetime-local" },
      { name: "service", label: "Service", fetchSuggestions: async () => serviceNames },
    ]),
    renderGrowingList("services", firstRowCount, async (limit, createMoreButton) => {
      /** @type {LateReport} */
      const report = await fetchJSON(["late"], { from: query.from, to: query.to, summary: "true" });
      serviceNames = report.services.map((late) => late.service);
      const services = report.services.filter((late) => matchesService(late.service, query.service ?? ""));
      return createCard(`Services that miss the ${report.window} window: ${formatCount(services.length)}`,
        createElement("p.muted", describeRange(query, report),
          " Late spans are not stored, and their errors are missing from the counts of flows."),
        createTable(services.slice(0, limit), "None.", columns), createMoreButton(services.length - limit));
    }),
  ];
}
