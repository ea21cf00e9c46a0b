/** Describes linked traces by their operations. Each description needs a read of that trace. */

import { createBadge, createCard, createOperation, createTraceLink } from "./components.js";
import { createElement, createLink, renderMessage } from "./dom.js";
import { formatQuantity, formatTime } from "./format.js";
import { createIncrementalList } from "./lists.js";
import { formatRoute } from "./routes.js";
import { fetchSpanRows } from "./spans.js";

/** @import {Child} from "./dom.js" */
/** @import {Row} from "./spans.js" */
/** @import {Link, LinkGroup} from "./types.js" */
/** @typedef {{trace_id: string, window_start?: string, group?: {bucket: string, fingerprint: string}}} Member */

/** The reads run one at a time, so that they leave connections for the status. */
let lastRead = Promise.resolve();

/** @param {HTMLElement} element @param {Member} trace @param {(rows: Row[]) => Child[]} describeTrace */
function appendDescription(element, trace, describeTrace) {
  lastRead = lastRead.then(async () => {
    await new Promise(requestAnimationFrame);
    if (!element.isConnected) return;
    const children = await fetchSpanRows(trace.trace_id, trace.window_start, trace.group)
      .then(describeTrace, (error) => [createElement("span.muted", renderMessage(error.message))]);
    element.append(createElement("span.description", children));
  });
  return element;
}

/** @param {Row} row */
const describeSpan = (row) => createOperation(row.service, row.span.name ?? "");

/**
 * Returns a link to the target of link, whose page leads back to source.
 * @param {Link} link @param {{traceID: string, spanID: string}} source
 */
export function createTargetLink({ traceId: id = "", spanId }, source) {
  const route = formatRoute("trace", { id, span: spanId, from_id: source.traceID, from_span: source.spanID });
  const element = createElement("span", createLink(route, createElement("code", id)));
  return appendDescription(element, { trace_id: id }, (rows) => {
    const row = rows.find(({ span }) => span.spanId === spanId);
    if (!row) return [createElement("span.muted", "The linked span is not in this trace's first stored window.")];
    return [describeSpan(row), row.isError && createBadge("bad", "error")];
  });
}

/** @param {Member} member @param {string} currentID */
function createMemberRow(member, currentID) {
  const { trace_id: id, window_start: start } = member;
  return appendDescription(createElement("div.member", createTraceLink(id)), member, (rows) => {
    const source = rows.find(({ span }) => span.links?.some((link) => link.traceId === currentID));
    const row = source ?? rows[0];
    return [
      createLink(formatRoute("trace", { id, span: row.span.spanId }), describeSpan(row)),
      source && createBadge("accent", "links to this trace"),
      rows.some(({ isError }) => isError) && createBadge("bad", "failing"),
      start && createBadge("muted", `further window, opened at ${formatTime(start)}`),
      createElement("span.muted.small", formatQuantity(rows.length, "span")),
    ];
  });
}

/**
 * Lists the group of record without the trace that the view shows.
 * @param {LinkGroup} record @param {string} currentID @param {string} currentStart
 */
export function createLinkedTraceCard(record, currentID, currentStart) {
  const { bucket, fingerprint } = record;
  const group = bucket && fingerprint ? { bucket, fingerprint } : undefined;
  /** @type {Member[]} */
  const all = [...record.trace_ids.map((id) => ({ trace_id: id, group })), ...record.further_windows];
  const windows = all.filter((member) => member.trace_id === currentID);
  const current = windows.find((member) => member.window_start === currentStart) ?? windows[0];
  const members = all.filter((member) => member !== current);
  const list = createIncrementalList(`group ${currentStart}`, members, 10, (item) => createMemberRow(item, currentID));
  return members.length > 0 && createCard("Linked traces", list.element);
}
