import { fetchBuckets, fetchJSON } from "../api.js";
import { chartBucketCount, createBucketChart, createHistogramChart } from "../charts.js";
import {
  createBadge, createCard, createClippedText, createFlowBadges, createFlowLink, createIncrementalList,
  createOperation, createTraceLink, formatFlowRoute, indentElement,
} from "../components.js";
import { createElement, renderAsynchronously } from "../dom.js";
import { formatCount, formatSeconds, formatTime } from "../format.js";
import { createWaterfall } from "../waterfall.js";

/** @import {Difference, FlowHistory, FlowRecord, SpanDifference} from "../types.js" */

/** Charts the buckets around that of record. @param {FlowRecord} record */
async function renderHistory(record) {
  const retained = await fetchBuckets();
  const index = Math.max(retained.findIndex((bucket) => bucket.start === record.bucket), chartBucketCount / 2);
  const buckets = retained.slice(0, index + chartBucketCount / 2).slice(-chartBucketCount);
  /** @type {FlowHistory} */
  const history = await fetchJSON(["flows", record.fingerprint], { from: buckets[0].start, to: buckets.at(-1)?.end });
  const flows = new Map(history.buckets.map((flow) => [flow.bucket, flow]));
  return createBucketChart(buckets, (bucket) => {
    const flow = flows.get(bucket.start);
    return { value: flow?.occurrence_count ?? 0, failedValue: flow?.error_count, href: flow && formatFlowRoute(flow) };
  });
}

/** @param {SpanDifference} span */
function createDifferenceRow({ change, depth, service, name, tags, previous_tags: previousTags }) {
  const colorClass = { unchanged: "", added: "good", removed: "bad", changed: "warning" }[change];
  const addedTags = colorClass ? tags.filter((tag) => !previousTags.includes(tag)) : [];
  return createElement(`div.difference.${colorClass}`,
    createElement("b", colorClass && change),
    indentElement(createOperation(service, name), depth),
    addedTags.map((tag) => createBadge(colorClass, tag)),
    previousTags.filter((tag) => !tags.includes(tag)).map((tag) => createElement("del.badge.muted", tag)));
}

/** @param {string} fingerprint */
async function renderDifference(fingerprint) {
  /** @type {Difference} */
  const { nearest, spans, truncated } = await fetchJSON(["flows", fingerprint, "difference"]);
  if (!nearest) return createElement("p.muted", "No known flow has an operation in common with this one.");
  const counts = ["changed", "added", "removed"].map((change) =>
    `${formatCount(spans.filter((span) => span.change === change).length)} ${change}`);
  return createElement("div",
    createElement("p", `Spans: ${counts.join(", ")}, compared with `, createFlowLink(nearest),
      truncated && createBadge("warning", "only the upper levels are compared")),
    createIncrementalList(spans, 500, createDifferenceRow));
}

/** @param {string} title @param {string[]} ids */
const createTraceList = (title, ids) => ids.length > 0 &&
  createCard(title, createIncrementalList(ids, 20, (id) => createElement("div", createTraceLink(id))));

/** @param {Record<string, string>} query */
export async function renderFlow({ fingerprint, bucket }) {
  bucket ??= /** @type {FlowHistory} */ (await fetchJSON(["flows", fingerprint], { limit: 1 })).last_seen;
  /** @type {FlowRecord} */
  const record = await fetchJSON(["buckets", bucket, "flows", fingerprint]);
  const { p50_seconds: p50, p99_seconds: p99 } = record.root_duration;
  return [
    createElement("div",
      createElement("h1", createClippedText(record.root_service, "muted"), " ", createClippedText(record.root_name),
        " ", createFlowBadges(record)),
      createElement("p.muted", `Bucket ${formatTime(record.bucket)} UTC · `,
        `traces: ${formatCount(record.occurrence_count)} · with errors: ${formatCount(record.error_count)} · `,
        `first seen ${formatTime(record.first_seen)} · `, createElement("code", fingerprint))),
    createElement("div.columns",
      createCard("Traces per bucket (errors in red)", renderAsynchronously(() => renderHistory(record))),
      createCard(`Root duration: p50 ${formatSeconds(p50)}, p99 ${formatSeconds(p99)}`,
        createHistogramChart(record.root_duration))),
    createCard("Representative trace",
      createElement("p", createTraceLink(record.trace_id)), createWaterfall(record.trace_id, record.window_start)),
    createCard("Difference from the nearest known flow", renderAsynchronously(() => renderDifference(fingerprint))),
    createTraceList("Linked traces", record.trace_ids.slice(1)),
    createTraceList("Link targets that are not in the group", record.unresolved_links),
  ];
}
