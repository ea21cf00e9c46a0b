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

/** @param {string} duration A whole number of seconds in Go's notation, such as 4m48s. */
const parseSeconds = (duration) => [...duration.matchAll(/(\d+)([hms])/g)]
  .reduce((sum, [, count, unit]) => sum + Number(count) * 60 ** "smh".indexOf(unit), 0);

/** @param {string} window @param {LateReport} report */
const exceedsMaxWindow = (window, report) => parseSeconds(window) > parseSeconds(report.max_window);

/** @param {string} window @param {LateSpans} late @param {LateReport} report */
function formatWindow(window, late, report) {
  if (exceedsMaxWindow(window, report)) return "none";
  return window === late.window_for_all ? markLowerBound(late, window) : window;
}

/** A repeat is forgotten after the lookback, so only a stored trace has a link. @param {LateSpans} late */
const createSample = ({ stored_trace_ids: storedIDs, sample_trace_ids: ids }) => (storedIDs
  ? createTraceLink(storedIDs[0])
  : [createElement("code.muted", ids[0]), createElement("span.muted.small", " not stored")]);

/** @param {string} time In RFC 3339, with any offset. */
const formatQueryTime = (time) => formatTime(new Date(time).toJSON() ?? time);

/** @param {number} count */
const createErrorCount = (count) => createElement(count > 0 ? "b.bad" : "span", formatCount(count));

/** @param {LateReport} report @returns {Column<LateSpans>[]} */
const listColumns = (report) => [
  { title: "Service", render: (late) => createClippedText(late.service) },
  { title: "Sample trace", render: createSample },
  { title: "Late spans", isNumber: true, render: (late) => formatCount(late.count) },
  { title: "With errors", isNumber: true, render: (late) => createErrorCount(late.error_count) },
  { title: "Late by p50", isNumber: true, render: (late) => createPercentile(late.lateness, "p50") },
  { title: "p99", isNumber: true, render: (late) => createPercentile(late.lateness, "p99") },
  { title: "Max.", isNumber: true, render: (late) => markLowerBound(late, formatSeconds(late.max_lateness_seconds)) },
  { title: "Window for 99%", isNumber: true, render: (late) => formatWindow(late.window_for_p99, late, report) },
  { title: "Window for all", isNumber: true, render: (late) => formatWindow(late.window_for_all, late, report) },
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
        createTable(services.slice(0, limit), "None.", listColumns(report)),
        services.some((late) => exceedsMaxWindow(late.window_for_all, report)) && createElement("p.muted",
          `“none”: a window can be at most ${report.max_window}. `,
          "Shorten that service's export delay, or let its long work start a linked trace."),
        createMoreButton(services.length - limit));
    }),
  ];
}
