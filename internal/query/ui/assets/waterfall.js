/** The waterfall of one stored trace. */

import { fetchJSON } from "./api.js";
import { createBadge, createIncrementalList, createOperation, createTraceLink, indentElement } from "./components.js";
import { createElement, renderAsynchronously, setStyle } from "./dom.js";
import { formatSeconds, getServiceColor } from "./format.js";

/** @import {AnyValue, Attribute, Span, TracesData} from "./types.js" */
/** @typedef {{span: Span, resource: Attribute[], service: string, start: bigint, end: bigint, depth: number}} Row */

const statusNames = ["UNSET", "OK", "ERROR"];
const kindNames = ["unspecified", "internal", "server", "client", "producer", "consumer"];

/** @param {AnyValue} [value] @returns {string} */
function formatValue(value = {}) {
  if (value.arrayValue) return `[${(value.arrayValue.values ?? []).map(formatValue).join(", ")}]`;
  if (value.kvlistValue) return `{${listEntries(value.kvlistValue.values).map((pair) => pair.join(": ")).join(", ")}}`;
  return String(Object.values(value)[0] ?? "");
}

/** @param {Attribute[]} [attributes] @returns {string[][]} */
const listEntries = (attributes = []) => attributes.map(({ key = "", value }) => [key, formatValue(value)]);

/** @param {bigint} nanoseconds */
const formatNanoseconds = (nanoseconds) => formatSeconds(Number(nanoseconds) / 1e9);

/** Returns the spans in order of start time. @param {TracesData} trace @returns {Row[]} */
function listRows(trace) {
  return trace.resourceSpans.flatMap((resourceSpans) => {
    const resource = resourceSpans.resource?.attributes ?? [];
    const service = formatValue(resource.find(({ key }) => key === "service.name")?.value) || "unknown_service";
    return resourceSpans.scopeSpans.flatMap(({ spans }) => spans).map((span) => {
      const [start, end] = [BigInt(span.startTimeUnixNano ?? 0), BigInt(span.endTimeUnixNano ?? 0)];
      return { span, resource, service, start, end: end > start ? end : start, depth: 0 };
    });
  }).sort((left, right) => Number(left.start - right.start));
}

/**
 * Returns every row once, after its parent, and sets the depths. A tree starts at each root, each orphan
 * and one span of each parent cycle.
 * @param {Row[]} rows
 */
function sortDepthFirst(rows) {
  /** @type {Map<string | undefined, Row[]>} */
  const children = new Map(rows.map((row) => [row.span.spanId, []]));
  /** @type {Row[]} */
  const roots = [];
  for (const row of rows) (children.get(row.span.parentSpanId) ?? roots).push(row);
  const stack = roots.concat(rows).reverse();
  /** @type {Set<Row>} */
  const sorted = new Set();
  for (let row = stack.pop(); row; row = stack.pop()) {
    sorted.add(row);
    for (const child of children.get(row.span.spanId)?.splice(0).reverse() ?? []) {
      if (sorted.has(child)) continue;
      child.depth = row.depth + 1;
      stack.push(child);
    }
  }
  return [...sorted];
}

/** @param {string} title @param {(string | HTMLElement)[][]} entries */
const createEntryList = (title, entries) => entries.length > 0 && createElement("div", createElement("h3", title),
  createElement("dl", entries.flatMap(([key, value]) => [createElement("dt", key), createElement("dd", value)])));

/** @param {Row} row */
function createSpanDetails({ span, resource, start }) {
  return createElement("div.span-details",
    createEntryList("Span", [
      ["name", span.name ?? ""],
      ["span ID", span.spanId],
      ["kind", kindNames[span.kind ?? 0] ?? String(span.kind)],
      ["start", new Date(Number(start / 1_000_000n)).toISOString()],
      ["status", `${statusNames[span.status?.code ?? 0] ?? span.status?.code} ${span.status?.message ?? ""}`],
    ]),
    createEntryList("Attributes", listEntries(span.attributes)),
    (span.events ?? []).map((event) => createEntryList("Event", [
      ["name", event.name ?? ""],
      ["after span start", formatNanoseconds(BigInt(event.timeUnixNano ?? 0) - start)],
      ...listEntries(event.attributes),
    ])),
    createEntryList("Links", (span.links ?? []).map((link) => ["trace", createTraceLink(link.traceId ?? "")])),
    createEntryList("Resource", listEntries(resource)));
}

/** @param {Row} row @param {bigint} origin @param {number} length The trace's duration in nanoseconds. */
function createSpanRow(row, origin, length) {
  const isError = statusNames[row.span.status?.code ?? 0] === "ERROR";
  const bar = setStyle(createElement("div"), {
    marginLeft: `${(100 * Number(row.start - origin)) / length}%`,
    width: `${(100 * Number(row.end - row.start)) / length}%`,
    background: isError ? "var(--bad)" : getServiceColor(row.service),
  });
  const element = createElement("details.span", createElement("summary",
    createElement("div", indentElement(createOperation(row.service, row.span.name ?? ""), row.depth),
      isError && createBadge("bad", "error"), row.span.links && createBadge("muted", "links")),
    createElement("div.track", bar),
    createElement("div.number.muted.small", formatNanoseconds(row.end - row.start))));
  element.addEventListener("toggle", () => element.append(createSpanDetails(row)), { once: true });
  return element;
}

/** @param {string} traceID @param {string} windowStart */
export const createWaterfall = (traceID, windowStart) => renderAsynchronously(async () => {
  const rows = listRows(await fetchJSON(["traces", traceID], { window_start: windowStart }));
  const origin = rows[0].start;
  const length = rows.reduce((longest, row) => Math.max(longest, Number(row.end - origin)), 1);
  const ticks = [0, 0.5, 1].map((fraction) => createElement("span", formatSeconds((fraction * length) / 1e9)));
  return createElement("div",
    createElement("div.ruler.muted.small", "Select a span to see its attributes", createElement("div.spread", ticks)),
    createIncrementalList(sortDepthFirst(rows), 500, (row) => createSpanRow(row, origin, length)));
});
