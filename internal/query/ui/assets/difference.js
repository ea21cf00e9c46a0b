/** The spans in which a flow differs from the nearest known flow. */

import { fetchJSON } from "./api.js";
import {
  createBadge, createFlowLink, createNotice, createOperation, createPercentile, indentElement,
} from "./components.js";
import { createElement, setAttributes } from "./dom.js";
import { formatCount, formatQuantity, formatSeconds } from "./format.js";
import { createIncrementalList } from "./lists.js";
import { getHistoryValue, setHistoryValue } from "./routes.js";

/** @import {Difference, Flow, SpanDifference} from "./types.js" */

/** A difference with more spans starts with only its changes. */
const maxUnfilteredSpanCount = 40;

/** @param {SpanDifference} span */
function createDifferenceRow(span) {
  const { change, depth, service, name, tags, previous_tags: previousTags } = span;
  const colorClass = { unchanged: "", added: "good", removed: "bad", changed: "warning" }[change];
  const addedTags = ["added", "changed"].includes(change) ? tags.filter((tag) => !previousTags.includes(tag)) : [];
  return createElement(`div.difference.${colorClass}`,
    createElement("b", colorClass && change),
    indentElement(createElement("div", createOperation(service, name),
      addedTags.map((tag) => createBadge(colorClass, tag)),
      previousTags.filter((tag) => !tags.includes(tag)).map((tag) => createElement("del.badge.muted", tag)),
      !colorClass && tags.includes("otel.status_code=ERROR") && createBadge("bad", "fails in both flows")), depth),
    [span.previous_duration_seconds, span.duration_seconds].map((seconds) =>
      createElement("div.number.muted.small", seconds === null ? "–" : formatSeconds(seconds))));
}

/** Returns the changed spans and their ancestors. @param {SpanDifference[]} spans In depth-first order. */
function listChangesWithAncestors(spans) {
  let keptDepth = 0;
  return spans.toReversed().filter(({ change, depth }) => {
    const isKept = change !== "unchanged" || depth < keptDepth;
    if (isKept) keptDepth = depth;
    return isKept;
  }).reverse();
}

/** The rows have the durations of two single traces, which can be far from typical. @param {Flow[]} flows */
const createMedianRow = (flows) => createElement("div.difference-header.median",
  createElement("div.muted.small", "p50 of all traces of the bucket. The rows below are the representatives."),
  flows.map((flow) => createElement("b.number.small", createPercentile(flow.root_duration, "p50"))));

/** @param {SpanDifference[]} spans @param {Flow[]} flows The other flow and this one. */
function createSpanList(spans, flows) {
  const checkbox = /** @type {HTMLInputElement} */ (setAttributes(createElement("input"), { type: "checkbox" }));
  const container = createElement("div");
  function showSpans() {
    const shown = checkbox.checked ? listChangesWithAncestors(spans) : spans;
    const list = createIncrementalList(`difference ${checkbox.checked}`, shown, 500, createDifferenceRow);
    container.replaceChildren(list.element);
  }
  checkbox.checked = getHistoryValue("changes only", spans.length > maxUnfilteredSpanCount);
  checkbox.addEventListener("change", () => {
    setHistoryValue("changes only", checkbox.checked);
    showSpans();
  });
  showSpans();
  const toggle = createElement("label.toolbar", checkbox, "Changes only",
    createElement("span.muted.small", `with their ancestors, of ${formatQuantity(spans.length, "span")}`));
  const titles = ["That flow", "This flow"].map((title) => createElement("div.number.muted.small", title));
  return [createElement("div.difference-header", toggle, titles), createMedianRow(flows), container];
}

/** @param {string} fingerprint @param {string} [against] The default is the nearest known flow. */
export async function renderDifference(fingerprint, against) {
  /** @type {Difference} */
  const { flow, nearest, spans, truncated } = await fetchJSON(["flows", fingerprint, "difference"], { against });
  if (!nearest) return createElement("p.muted", "No known flow has an operation in common with this one.");
  const counts = ["changed", "added", "removed"].map((change) =>
    `${formatCount(spans.filter((span) => span.change === change).length)} ${change}`);
  return createElement("div",
    createElement("p", `Spans: ${counts.join(", ")}, compared with `, createFlowLink(nearest),
      truncated && createBadge("warning", "only the upper levels are compared")),
    nearest.error_count > 0 &&
      createNotice("warning", "That flow has errors too, so an unchanged span may be one that fails."),
    createSpanList(spans, [nearest, flow]));
}
