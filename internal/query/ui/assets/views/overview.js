import { fetchBuckets, fetchJSON, findRecentStart, formatRoute } from "../api.js";
import { createBucketChart } from "../charts.js";
import { createBadge, createCard, createFlowTable, createTable, createTile } from "../components.js";
import { createElement, createLink, renderAsynchronously } from "../dom.js";
import { formatBytes, formatCompact, formatCount, formatSeconds, formatTime } from "../format.js";

/** @import {Bucket, Changes, Stats, Status} from "../types.js" */

const refreshSeconds = 5;

/** @param {Bucket} bucket */
const getSpanRate = (bucket) => (1000 * bucket.span_count) / (Date.parse(bucket.end) - Date.parse(bucket.start));

async function renderHealth() {
  /** @type {Status} */
  const status = await fetchJSON(["status"]);
  const colorClass = { ok: "good", degraded: "warning", delayed: "bad", unavailable: "bad" }[status.health];
  return createElement("div",
    createElement("p", createBadge(colorClass, status.health.toUpperCase()), " ", status.summary),
    status.problems.map(({ description, remedy }) =>
      createElement("p", description, " ", createElement("span.muted", remedy))));
}

async function renderTraffic() {
  /** @type {[Stats, Bucket[]]} */
  const [stats, buckets] = await Promise.all([fetchJSON(["stats"]), fetchBuckets()]);
  const sealed = buckets.findLast((bucket) => bucket.state === "sealed");
  const { traces_decided: traceCount, representatives_stored: storedCount } = stats;
  /** @param {Bucket} bucket */
  const getFlowColumn = (bucket) =>
    ({ value: bucket.flow_count, href: formatRoute("flows", { bucket: bucket.start }) });
  return createElement("div.stack",
    createElement("div.tiles",
      createTile("Spans per second", sealed ? formatCompact(getSpanRate(sealed)) : "–",
        `${formatCompact(stats.spans_accepted)} accepted in total`),
      createTile("Reduction", storedCount > 0 ? `${formatCompact(traceCount / storedCount)}×` : "–",
        `${formatCompact(traceCount)} traces, ${formatCompact(storedCount)} representatives`),
      createTile("Flows", sealed ? formatCount(sealed.flow_count) : "–", "in the newest sealed bucket"),
      createTile("Decision lag", formatSeconds(stats.decision_lag_seconds),
        `${formatCompact(stats.requests_refused)} requests refused`),
      createTile("Late spans", formatCompact(stats.spans_late), "arrived after their window")),
    createElement("div.columns",
      createCard("Spans per second", createBucketChart(buckets, (bucket) => ({ value: getSpanRate(bucket) }))),
      createCard("Flows per bucket", createBucketChart(buckets, getFlowColumn))));
}

async function renderNewFlows() {
  /** @type {Changes} */
  const changes = await fetchJSON(["changes"], { from: findRecentStart(await fetchBuckets()), limit: 6 });
  return createElement("div",
    createFlowTable(changes.new, `No new flow since ${formatTime(changes.from)} UTC.`),
    changes.new_count > changes.new.length &&
      createLink(formatRoute("changes"), `All ${formatCount(changes.new_count)} new flows`));
}

async function renderNodes() {
  /** @type {Status} */
  const status = await fetchJSON(["status"]);
  return createTable(status.nodes, "This node has not joined a cluster.", [
    { title: "Node", render: (node) => node.id },
    { title: "State", render: (node) => createBadge(node.state === "up" ? "good" : "warning", node.state) },
    { title: "API", render: (node) => node.api_address },
    { title: "Zone", render: (node) => node.zone || "–" },
    { title: "Partitions", isNumber: true, render: (node) => formatCount(node.partition_count) },
    { title: "Replicas", isNumber: true, render: (node) => formatCount(node.replica_count) },
    { title: "Log", isNumber: true, render: (node) => formatBytes(node.stream_bytes) },
    { title: "Store", isNumber: true, render: (node) => formatBytes(node.store_bytes) },
  ]);
}

/** Each section loads by itself, so that health and nodes appear even without a quorum. */
export async function renderOverview() {
  return [
    renderAsynchronously(renderHealth, refreshSeconds),
    renderAsynchronously(renderTraffic, refreshSeconds),
    createCard("New flows in the last hour", renderAsynchronously(renderNewFlows, refreshSeconds)),
    createCard("Nodes", renderAsynchronously(renderNodes, refreshSeconds)),
  ];
}
