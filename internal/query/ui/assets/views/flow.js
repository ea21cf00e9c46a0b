import { fetchJSON } from "../api.js";
import { fetchBuckets } from "../buckets.js";
import { subsetNote } from "../change_tables.js";
import { chartBucketCount, createBucketChart, createHistogramChart } from "../charts.js";
import { createCard, createFlowBadges, createLateWarning, createTraceLink, formatFlowRoute } from "../components.js";
import { renderDifference } from "../difference.js";
import { createElement } from "../dom.js";
import {
  formatCount, formatFirstSeen, formatPercentile, formatQuantity, formatSeconds, formatTime,
} from "../format.js";
import { createLinkedTraceCard } from "../links.js";
import { createIncrementalList } from "../lists.js";
import { renderAsynchronously } from "../loading.js";
import { completeRoute } from "../routes.js";
import { createWaterfall } from "../waterfall.js";

/** @import {ColumnData} from "../charts.js" */
/** @import {Explanation, Flow, FlowHistory, FlowRecord, Histogram} from "../types.js" */

/** @param {Histogram} histogram */
const formatPercentiles = (histogram) =>
  `p50 ${formatPercentile(histogram, "p50")}, p99 ${formatPercentile(histogram, "p99")}`;

/** Charts the buckets around that of record. @param {FlowRecord} record */
async function renderHistory(record) {
  const retained = await fetchBuckets();
  const index = Math.max(retained.findIndex((bucket) => bucket.start === record.bucket), chartBucketCount / 2);
  const buckets = retained.slice(0, index + chartBucketCount / 2).slice(-chartBucketCount);
  /** @type {FlowHistory} */
  const history = await fetchJSON(["flows", record.fingerprint], { from: buckets[0].start, to: buckets.at(-1)?.end });
  const flows = new Map(history.buckets.map((flow) => [flow.bucket, flow]));
  /** @param {(flow: Flow) => ColumnData} getData @param {(value: number) => string} [formatValue] */
  const createHistoryChart = (getData, formatValue) => createBucketChart(buckets, (bucket) => {
    const flow = flows.get(bucket.start);
    return flow ? { ...getData(flow), href: formatFlowRoute(flow) } : { value: 0, text: "no traces" };
  }, formatValue);
  return createElement("div.columns",
    createCard("Traces per bucket (errors in red)", createHistoryChart((flow) => ({
      value: flow.occurrence_count, failedValue: flow.error_count,
      text: `${formatQuantity(flow.occurrence_count, "trace")}, ${formatCount(flow.error_count)} with errors`,
    }))),
    createCard("Duration per bucket (p50 dark, p99 light)", createHistoryChart(({ root_duration: histogram }) => ({
      value: histogram.p99_seconds ?? 0, medianValue: histogram.p50_seconds ?? 0, text: formatPercentiles(histogram),
    }), (seconds) => `≈ ${formatSeconds(seconds)}`)),
    createCard(`This bucket: ${formatPercentiles(record.root_duration)}`,
      createHistogramChart(record.root_duration)));
}

/** @param {FlowRecord} record */
async function renderLateWarning(record) {
  /** @type {Explanation} */
  const { windows } = await fetchJSON(["traces", record.trace_id, "explanation"]);
  return windows.some((candidate) => candidate.window_start === record.window_start && candidate.has_late_spans) &&
    createLateWarning("the representative");
}

/** @param {string[]} ids */
const createUnresolvedCard = (ids) => ids.length > 0 && createCard("Link targets that are not in the group",
  createIncrementalList("unresolved", ids, 20, (id) => createElement("div", createTraceLink(id))).element);

/** @param {Record<string, string>} query */
export async function renderFlow(query) {
  const to = query.bucket && new Date(Date.parse(query.bucket) + 1).toJSON();
  /** @type {FlowHistory} */
  const history = await fetchJSON(["flows", query.fingerprint], { to, limit: 1 });
  const [fingerprint, bucket] = [history.fingerprint, query.bucket ?? history.last_seen];
  completeRoute("flow", { fingerprint, bucket });
  /** @type {FlowRecord} */
  const record = await fetchJSON(["buckets", bucket, "flows", fingerprint]);
  const countSuffix = history.unsealed_buckets.includes(record.bucket) ? " so far" : "";
  return [
    createElement("div",
      createElement("h1", createElement("bdi.muted", record.root_service), " ", createElement("bdi", record.root_name),
        " ", createFlowBadges({ ...record, subset_of: history.subset_of })),
      createElement("p.muted", `Bucket ${formatTime(record.bucket)} UTC · `,
        `traces${countSuffix}: ${formatCount(record.occurrence_count)} · `,
        `with errors: ${formatCount(record.error_count)} · `,
        record.root_error_count !== undefined && `with a failed root: ${formatCount(record.root_error_count)} · `,
        `first seen ${formatFirstSeen(history)} · `,
        createElement("code", fingerprint)),
      history.sampling_probability < 1 && createElement("p.muted", "An upstream sampler keeps ",
        `${Number((100 * history.sampling_probability).toPrecision(3))}% of these traces. The counts are not adjusted.`),
      renderAsynchronously(() => renderLateWarning(record))),
    renderAsynchronously(() => renderHistory(record)),
    history.subset_of && createCard("Spans that it lacks", createElement("p.muted", subsetNote),
      renderAsynchronously(() => renderDifference(fingerprint, history.subset_of))),
    // The superset of a failing flow fails too, so only the nearest flow shows the failure.
    (!history.subset_of || record.error_count > 0) &&
      createCard("Difference from the nearest known flow", renderAsynchronously(() => renderDifference(fingerprint))),
    createCard("Representative trace",
      createElement("p", createTraceLink(record.trace_id)), createWaterfall(record.trace_id, record.window_start)),
    createLinkedTraceCard(record, record.trace_id, record.window_start),
    createUnresolvedCard(record.unresolved_links),
  ];
}
