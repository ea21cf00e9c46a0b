import { fetchJSON } from "../api.js";
import { fetchBuckets, findRecentStart, tryFetchBuckets } from "../buckets.js";
import {
  createUnjudgedNote, describeOtherIncomplete, incompleteColumns, subsetColumns, subsetDifferenceColumn, subsetNote,
} from "../change_tables.js";
import { createBadge, createCard, createNotice, createPercentile } from "../components.js";
import { renderDifference } from "../difference.js";
import { createElement, createLink } from "../dom.js";
import { createFilterForm } from "../filters.js";
import { formatCompact, formatCount, formatQuantity, formatTime } from "../format.js";
import { createIncrementalList, renderGrowingList } from "../lists.js";
import { renderAsynchronously } from "../loading.js";
import { completeRoute, formatRoute } from "../routes.js";
import { completeServiceName, serviceField } from "../service_filter.js";
import { createDetailsColumn, createRootColumn, createTable, flowFigureColumns } from "../tables.js";

/** @import {Child} from "../dom.js" */
/** @import {Column} from "../tables.js" */
/** @import {Cause, Changes, ChangedFlow, Flow, ShiftedFlow, SurgedFlow} from "../types.js" */

const firstRowCount = 50;
const maxRowCount = 50_000;
const maxCauseCount = 10;

/** @param {Cause} cause */
const createFingerprintList = ({ fingerprints }) =>
  createIncrementalList(`cause ${fingerprints[0]}`, fingerprints, 20, (fingerprint) =>
    createElement("div", createLink(formatRoute("flow", { fingerprint }), createElement("code", fingerprint)))).element;

/** @type {Column<Cause>[]} */
const causeColumns = [
  { title: "Kind", render: ({ kind }) => createBadge(kind === "error" ? "bad" : "muted", kind) },
  {
    title: "Cause",
    render: ({ description, fingerprints }) =>
      createLink(formatRoute("flow", { fingerprint: fingerprints[0] }), createElement("bdi.wrapped", description)),
  },
  { title: "Flows", isNumber: true, render: (cause) => formatCount(cause.flow_count) },
  { title: "Traces", isNumber: true, render: (cause) => formatCount(cause.trace_count) },
  createDetailsColumn("Flows", createFingerprintList),
];

/** @type {Column<Flow>} */
const differenceColumn =
  createDetailsColumn("Difference", (flow) => renderAsynchronously(() => renderDifference(flow.fingerprint)));

/** @param {ShiftedFlow} flow */
function createShiftBadge({ percentile, ratio }) {
  const text = `p${percentile} ≈ ${formatCompact(Number(Math.max(ratio, 1 / ratio).toPrecision(2)))}×`;
  return ratio > 1 ? createBadge("bad", `${text} slower`) : createBadge("good", `${text} faster`);
}

/** @type {Column<ShiftedFlow>[]} */
const shiftColumns = [
  createRootColumn(),
  { title: "Shift", render: createShiftBadge },
  { title: "p50 before", isNumber: true, render: (flow) => createPercentile(flow.baseline_duration, "p50") },
  { title: "p50 after", isNumber: true, render: (flow) => createPercentile(flow.duration, "p50") },
  { title: "p99 before", isNumber: true, render: (flow) => createPercentile(flow.baseline_duration, "p99") },
  { title: "p99 after", isNumber: true, render: (flow) => createPercentile(flow.duration, "p99") },
];

/** @param {number} share */
const formatShare = (share) => `${Number((100 * share).toPrecision(3))}%`;

/** @type {Column<SurgedFlow>[]} */
const surgeColumns = [
  createRootColumn(),
  { title: "Share before", isNumber: true, render: (flow) => formatShare(flow.baseline_failures.share) },
  { title: "Share", isNumber: true, render: (flow) => createBadge("bad", formatShare(flow.failures.share)) },
  { title: "Failures", isNumber: true, render: (flow) => formatCount(flow.failures.count) },
  { title: "Operation's traces", isNumber: true, render: (flow) => formatCount(flow.failures.operation_trace_count) },
  differenceColumn,
];

/** @type {Column<ChangedFlow>} */
const versionColumn = {
  title: "Versions",
  render: (flow) => createElement("bdi.muted.wrapped",
    flow.service_versions.map(({ service, version }) => `${service} ${version}`).join(", ")),
};

/** @param {Changes} changes @param {Record<string, string>} query */
function describeRanges(changes, query) {
  const range = `From ${formatTime(changes.from)} UTC to ${query.to ? formatTime(changes.to) : "now"}`;
  return createElement("p.muted",
    changes.baseline_from === changes.baseline_to
      ? `${range}. No earlier bucket exists to compare with, so every flow is new.`
      : `${range}, compared with ${formatTime(changes.baseline_from)} to ${formatTime(changes.baseline_to)}.`,
    !changes.final && " Some of these buckets are not sealed, so the result can still change.");
}

/** @param {Cause[]} causes */
const createCauseCard = (causes) => causes.length > 0 && createCard("Causes of the new flows and subsets",
  createTable(causes.slice(0, maxCauseCount), "", causeColumns),
  causes.length > maxCauseCount &&
    createElement("p.muted", `Not shown: ${formatQuantity(causes.length - maxCauseCount, "smaller cause")}.`));

/** Keeps one cause from filling the first screen. @param {ChangedFlow[]} flows @param {Map<string, string>} causes */
function moveRepeatedCausesLast(flows, causes) {
  const groups = Map.groupBy(flows, ({ fingerprint }) => causes.get(fingerprint) ?? fingerprint);
  return [...groups.values()].map((group) => group[0]).concat([...groups.values()].flatMap((group) => group.slice(1)));
}

/** @param {Changes} changes @param {(remainingCount: number) => Child} createMoreButton */
function createListCards(changes, createMoreButton) {
  const causes = new Map(changes.causes.flatMap((cause) => cause.fingerprints.map((key) => [key, cause.description])));
  /** @type {Column<ChangedFlow>[]} */
  const flowColumns = [
    createRootColumn((flow) => causes.get(flow.fingerprint)),
    ...flowFigureColumns,
    differenceColumn,
  ];
  /** @template Row @param {string} kind @param {number} count @param {Row[]} rows @param {Column<Row>[]} columns */
  const createListCard = (kind, count, rows, columns, note = "") => createCard(`${formatCount(count)} ${kind}`,
    note && createElement("p.muted", note), createTable(rows, "None.", columns), createMoreButton(count - rows.length));
  // A vanished flow's last record has a verdict if it was also its first.
  const vanished = changes.vanished.map((flow) => ({ ...flow, new: false, subset_of: undefined }));
  const hasVersions = changes.new.some((flow) => flow.service_versions.length > 0);
  return [
    changes.surge_count > 0 &&
      createListCard(changes.surge_count === 1 ? "surging failure" : "surging failures", changes.surge_count,
        changes.surges, surgeColumns),
    changes.shifted_count > 0 &&
      createListCard("slower or faster", changes.shifted_count, changes.shifted, shiftColumns),
    createListCard("new", changes.new_count, moveRepeatedCausesLast(changes.new, causes),
      hasVersions ? flowColumns.toSpliced(-1, 0, versionColumn) : flowColumns),
    createUnjudgedNote(changes),
    createListCard(changes.subset_count === 1 ? "subset" : "subsets", changes.subset_count, changes.subsets,
      [...subsetColumns, subsetDifferenceColumn], changes.subset_count > 0 ? subsetNote : ""),
    createListCard("incomplete with new spans", changes.new_incomplete_count, changes.new_incomplete,
      [...incompleteColumns, differenceColumn], describeOtherIncomplete(changes)),
    changes.has_sealed_bucket
      ? createListCard("vanished", changes.vanished_count, vanished, flowColumns)
      : createCard("Vanished", createElement("p.muted", "Unknown until a bucket of this range is sealed.")),
  ];
}

/** @param {Record<string, string>} query */
export async function renderChanges(query) {
  const buckets = !query.from && await tryFetchBuckets();
  if (buckets) {
    query.from = findRecentStart(buckets);
    completeRoute("changes", query);
  }
  return [
    createElement("h1", "Changes"),
    createFilterForm("changes", query, [
      { name: "from", label: "From (UTC)", type: "datetime-local" },
      { name: "to", label: "To (default: now)", type: "datetime-local" },
      { name: "baseline_from", label: "Baseline from (default: oldest bucket)", type: "datetime-local" },
      { name: "baseline_to", label: "Baseline to (default: From)", type: "datetime-local" },
      serviceField,
    ]),
    renderGrowingList("changes", firstRowCount, async (limit, createMoreButton) => {
      if (!query.from) { // The buckets could not be read, and the API's default range is shorter.
        location.replace(formatRoute("changes", { ...query, from: findRecentStart(await fetchBuckets()) }));
        return createElement("div.loading");
      }
      /** @type {Changes} */
      const changes = await fetchJSON(["changes"], { ...query, limit: Math.min(limit, maxRowCount) });
      const matchCount = changes.new_count + changes.subset_count + changes.new_incomplete_count +
        changes.vanished_count + changes.shifted_count + changes.surge_count;
      return createElement("div.stack",
        describeRanges(changes, query),
        matchCount === 0 && await completeServiceName("changes", query),
        changes.identity_changed && createNotice("warning",
          "A setting of flow identity has changed in this time, so the flows that it affects are new and vanished."),
        changes.may_have_lost_spans && createNotice("warning",
          "Some of these buckets may have lost spans, which can make flows new or vanished."),
        createCauseCard(changes.causes),
        createListCards(changes, (remainingCount) => limit < maxRowCount && createMoreButton(remainingCount)));
    }),
  ];
}
