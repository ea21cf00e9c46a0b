import { fetchJSON, fetchStatus } from "../api.js";
import { fetchBuckets, findDefaultBucket, findRecentStart } from "../buckets.js";
import { createUnjudgedNote, describeOtherIncomplete, incompleteColumns, subsetColumns } from "../change_tables.js";
import { createBucketChart } from "../charts.js";
import { createBadge, createCard, createTile } from "../components.js";
import { createElement, createLink } from "../dom.js";
import { formatBytes, formatCompact, formatCount, formatQuantity, formatSeconds, formatTime } from "../format.js";
import { renderAsynchronously } from "../loading.js";
import { formatRoute } from "../routes.js";
import { createFlowTable, createTable } from "../tables.js";

/** @import {Changes, Stats} from "../types.js" */
/** @typedef {{seconds: number, spanCount: number}} RateSample */

const refreshSeconds = 3;
/** The list of new flows needs a scan of every shard. */
const changesRefreshSeconds = 10;
/** The span rate is averaged over at least this time, which is two batch delays of an SDK. */
const rateIntervalSeconds = 10;

/** Adds stats to samples, and shows the rate at which they grow. @param {RateSample[]} samples @param {Stats} stats */
function createRateTile(samples, stats) {
  const newest = { seconds: performance.now() / 1000, spanCount: stats.spans_accepted };
  samples.push(newest);
  while (samples.length > 2 && newest.seconds - samples[1].seconds >= rateIntervalSeconds) samples.shift();
  if (samples.length === 1) return createTile("Spans per second", "…", "measuring");
  const seconds = newest.seconds - samples[0].seconds;
  return createTile("Spans per second", formatCompact(Math.max(newest.spanCount - samples[0].spanCount, 0) / seconds),
    `in the last ${formatSeconds(Math.round(seconds))}; ${formatCompact(stats.spans_accepted)} in total`);
}

/**
 * A trace in several groups is counted in each, so the result is a lower bound if there are links.
 * @param {Stats} stats
 */
function createReductionTile({ traces_decided: traceCount, representatives_stored, linked_traces_stored }) {
  const storedCount = representatives_stored + linked_traces_stored;
  const ratio = `${linked_traces_stored > 0 ? "≥ " : ""}${formatCompact(Math.max(traceCount / storedCount, 1))}×`;
  return createTile("Reduction", storedCount > 0 ? ratio : "–", `${formatCompact(traceCount)} traces; stored: ` +
    `${formatCompact(representatives_stored)} representatives, ${formatCompact(linked_traces_stored)} linked`);
}

/** @param {RateSample[]} samples */
async function renderTraffic(samples) {
  const buckets = await fetchBuckets();
  /** @type {Stats} */
  const stats = await fetchJSON(["stats"]);
  const recent = buckets.findLast((bucket) => bucket.state === "sealed") ?? findDefaultBucket(buckets);
  return createElement("div.stack",
    createElement("div.tiles",
      createRateTile(samples, stats),
      createReductionTile(stats),
      createTile("Flows", formatCount(recent.flow_count),
        `in the ${recent.state} bucket of ${formatTime(recent.start).slice(11)}` + (recent.incomplete_count > 0
          ? `; ${formatCount(recent.incomplete_count)} more are incomplete or have an external parent`
          : "")),
      createTile("Decision lag", formatSeconds(stats.decision_lag_seconds),
        `${formatCompact(stats.requests_refused)} requests refused in total`),
      createTile("Late spans", formatCompact(stats.spans_late), createLink(formatRoute("late"),
        createElement(stats.spans_late_with_error > 0 ? "b.bad" : "span.muted",
          `in total; ${formatCompact(stats.spans_late_with_error)} with errors`)))),
    createElement("div.columns",
      createCard("Spans per bucket", createBucketChart(buckets,
        (bucket) => ({ value: bucket.span_count, text: formatQuantity(bucket.span_count, "span") }))),
      createCard("Flows per bucket", createBucketChart(buckets, ({ start, flow_count: count }) =>
        ({ value: count, text: formatQuantity(count, "flow"), href: formatRoute("flows", { bucket: start }) })))));
}

async function renderNewFlows() {
  const from = findRecentStart(await fetchBuckets());
  /** @type {Changes} */
  const changes = await fetchJSON(["changes"], { from, limit: 6, brief: "true" });
  return createCard(`New flows since ${formatTime(changes.from)} UTC`,
    changes.new_count > 0 && changes.baseline_from === changes.baseline_to &&
      createElement("p.muted", "This is the cluster's first bucket, so every flow is new."),
    createFlowTable(changes.new, "None."),
    changes.subset_count > 0 &&
      [createElement("h3", "Subsets of earlier flows"), createTable(changes.subsets, "", subsetColumns)],
    changes.new_incomplete_count > 0 && [
      createElement("h3", "Incomplete shapes with new spans"),
      createTable(changes.new_incomplete, "", incompleteColumns),
    ],
    createUnjudgedNote(changes),
    createElement("p.muted", describeOtherIncomplete(changes),
      !changes.final && " Counts grow until their bucket is sealed."),
    createElement("p", createLink(formatRoute("changes", { from }),
      `All changes (${formatQuantity(changes.new_count, "new flow")}, `,
      `${formatQuantity(changes.subset_count, "subset")}, ${formatCount(changes.new_incomplete_count)} incomplete), `,
      "with causes and shifts in duration")));
}

async function renderNodes() {
  const status = await fetchStatus();
  return createTable(status.nodes, "This node has not joined a cluster.", [
    { title: "Node", render: (node) => node.id },
    { title: "State", render: (node) => createBadge(node.state === "up" ? "good" : "warning", node.state) },
    { title: "API", render: (node) => node.api_address },
    { title: "Zone", render: (node) => node.zone || "–" },
    {
      title: "Partitions",
      isNumber: true,
      render: (node) => (node.has_counts ? formatCount(node.partition_count) : "–"),
    },
    { title: "Replicas", isNumber: true, render: (node) => (node.has_counts ? formatCount(node.replica_count) : "–") },
    { title: "Log", isNumber: true, render: (node) => (node.has_sizes ? formatBytes(node.stream_bytes) : "–") },
    { title: "Store", isNumber: true, render: (node) => (node.has_sizes ? formatBytes(node.store_bytes) : "–") },
  ]);
}

/** Each section loads by itself, so that the nodes appear even without a quorum. */
export async function renderOverview() {
  /** @type {RateSample[]} */
  const samples = [];
  return [
    renderAsynchronously(() => renderTraffic(samples), refreshSeconds),
    renderAsynchronously(renderNewFlows, changesRefreshSeconds),
    createCard("Nodes", renderAsynchronously(renderNodes, refreshSeconds)),
  ];
}
