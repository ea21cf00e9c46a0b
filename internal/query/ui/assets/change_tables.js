/** The columns and notes for subsets and incomplete shapes, which Overview and Changes share. */

import { renderDifference } from "./difference.js";
import { createElement, createLink } from "./dom.js";
import { formatCount, formatFirstSeen, formatQuantity } from "./format.js";
import { renderAsynchronously } from "./loading.js";
import { formatRoute } from "./routes.js";
import { createDetailsColumn, createRootColumn, flowFigureColumns } from "./tables.js";

/** @import {Column} from "./tables.js" */
/** @import {Changes, IncompleteShape, SpanLabel, SubsetFlow} from "./types.js" */

const maxLabelCount = 3;

/** @param {string} prefix @param {SpanLabel[]} labels */
function describeLabels(prefix, labels) {
  const texts = labels.slice(0, maxLabelCount).map(({ service, name, tags, count }) =>
    `${count > 1 ? `${formatCount(count)} × ` : ""}"${name}" in ${service}` +
    (tags.length > 0 ? ` (${tags.join(" ")})` : ""));
  return labels.length > 0 ? `${prefix} ${texts.join(", ")}${labels.length > maxLabelCount ? ", …" : ""}` : undefined;
}

/** @type {Column<SubsetFlow>[]} */
export const subsetColumns = [
  createRootColumn((flow) => describeLabels("lacks", flow.missing_spans.map((span) => ({ ...span, tags: [] })))),
  { title: "Fingerprint", render: (flow) => createElement("code.muted", flow.fingerprint.slice(0, 8)) },
  { title: "Traces in range", isNumber: true, render: (flow) => formatCount(flow.trace_count) },
  {
    title: "Subset of",
    render: ({ subset_of: fingerprint = "" }) =>
      createLink(formatRoute("flow", { fingerprint }), createElement("code", fingerprint.slice(0, 8))),
  },
  { title: "Its traces in range", isNumber: true, render: (flow) => formatCount(flow.superset_trace_count) },
  { title: "First seen (UTC)", isNumber: true, render: formatFirstSeen },
];

/** @type {Column<SubsetFlow>} */
export const subsetDifferenceColumn = createDetailsColumn("Difference",
  (flow) => renderAsynchronously(() => renderDifference(flow.fingerprint, flow.subset_of)));

/** @type {Column<IncompleteShape>[]} */
export const incompleteColumns = [
  createRootColumn((shape) => describeLabels("first has", shape.new_spans)),
  ...flowFigureColumns,
];

export const subsetNote = "Either the missing spans no longer run, or they were lost on their way.";

/** @param {Changes} changes */
export const createUnjudgedNote = ({ unjudged_count: count }) => count > 0 &&
  createElement("p.muted", `Not yet judged to be new or a subset: ${formatQuantity(count, "further flow")}.`);

/** @param {Changes} changes */
export const describeOtherIncomplete = ({ other_incomplete_count: count }) =>
  `Left out: ${formatQuantity(count, "incomplete shape")} without a new span.`;
