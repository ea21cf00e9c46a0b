/** The waterfall of one trace, with its late spans below it on the same axis. */

import { createBadge, createNotice, createOperation, indentElement } from "./components.js";
import { createButton, createElement, setAttributes, setStyle } from "./dom.js";
import { formatCount, formatQuantity, formatSeconds, formatTime, getServiceColor } from "./format.js";
import { createIncrementalList } from "./lists.js";
import { renderAsynchronously } from "./loading.js";
import { getHistoryValue, setHistoryValue } from "./routes.js";
import { createSpanDetails } from "./span_details.js";
import { computeSelfSeconds, fetchLateRows, fetchSpanRows, listEntries } from "./spans.js";

/** @import {Arrivals, Row} from "./spans.js" */
/** @typedef {{origin: bigint, seconds: number}} TimeAxis */

const pageSize = 500;

/** Ignores the spans without a start time. @param {Row[]} rows @returns {TimeAxis} */
function computeTimeAxis(rows) {
  const timed = rows.filter((row) => row.start > 0n);
  const origin = timed.reduce((earliest, { start }) => (start < earliest ? start : earliest), timed[0]?.start ?? 0n);
  const seconds = timed.reduce((end, row) => Math.max(end, Number(row.start - origin) / 1e9 + (row.duration ?? 0)), 0);
  return { origin, seconds };
}

/** @param {Row} row @param {TimeAxis} axis */
function createSummary({ span, service, start, duration, isError, isLate, depth }, axis) {
  /** @param {number} seconds */
  const formatWidth = (seconds) => `${(100 * seconds) / (axis.seconds || 1)}%`;
  const bar = start > 0n && setStyle(createElement("div"), {
    marginLeft: formatWidth(Number(start - axis.origin) / 1e9),
    width: formatWidth(duration ?? 0),
    background: isError ? "var(--bad)" : getServiceColor(service),
  });
  return createElement("summary",
    createElement("div.span-name", indentElement(createOperation(service, span.name ?? ""), depth),
      isLate && createBadge("warning", "late", "It arrived after the window, and is no part of the trace."),
      isError && createBadge("bad", "error"),
      span.links && createBadge("muted", formatQuantity(span.links.length, "link"))),
    createElement("div.track", bar),
    createElement("div.number.muted.small", duration === undefined ? "–" : formatSeconds(duration)));
}

/** @param {Row} row @param {string} text In lower case. */
const containsText = ({ span, service }, text) =>
  [service, span.name ?? "", span.spanId, ...listEntries(span.attributes).map((entry) => entry.join("="))]
    .some((candidate) => candidate.toLowerCase().includes(text));

/**
 * Returns the failing rows, first those without a failing descendant, whose ancestors usually only pass a failure on.
 * @param {Row[]} rows Each precedes its children.
 */
function listErrors(rows) {
  /** @type {Set<Row>} */
  const ancestors = new Set();
  for (const row of rows.toReversed()) {
    if (row.children.some((child) => child.isError || ancestors.has(child))) ancestors.add(row);
  }
  return rows.filter((row) => row.isError)
    .sort((left, right) => Number(ancestors.has(left)) - Number(ancestors.has(right)));
}

/**
 * Returns the controls that find spans. Each use selects the next match.
 * @param {Row[]} rows @param {(row: Row) => void} selectRow
 */
function createToolbar(rows, selectRow) {
  const position = createElement("span.muted.small",
    `${formatQuantity(rows.length, "span")}. Select one for its attributes.`);
  let [lastKind, index] = ["", 0];
  /** @param {string} kind @param {Row[]} matches */
  function selectNext(kind, matches) {
    [lastKind, index] = [kind, kind === lastKind ? (index + 1) % matches.length : 0];
    position.textContent =
      matches.length > 0 ? `${kind}: ${formatCount(index + 1)} of ${formatCount(matches.length)}` : "No match";
    if (matches.length > 0) selectRow(matches[index]);
  }
  const errors = listErrors(rows);
  const listSlowest = () => rows.map((row) => ({ row, seconds: computeSelfSeconds(row) }))
    .sort((left, right) => right.seconds - left.seconds).map(({ row }) => row);
  const input = /** @type {HTMLInputElement} */ (setAttributes(createElement("input"),
    { type: "search", placeholder: "Find a span", "aria-label": "Find a span" }));
  input.addEventListener("keydown", ({ key }) => {
    const text = input.value.trim().toLowerCase();
    if (key === "Enter") selectNext(`“${text}”`, rows.filter((row) => containsText(row, text)));
  });
  return createElement("div.toolbar",
    errors.length > 0 && createButton(`Next error (${formatCount(errors.length)})`, () => selectNext("Errors", errors)),
    createButton("Next slowest span", () => selectNext("By time outside children", listSlowest())),
    input, position);
}

/**
 * Returns the late rows of a window, and a notice unless they are all there. A failure does not hide the trace.
 * @param {string} traceID @param {Arrivals} arrivals @param {Row[]} windowRows
 */
async function loadLateRows(traceID, arrivals, windowRows) {
  try {
    const { rows, from } = await fetchLateRows(traceID, arrivals, windowRows);
    const isWhole = Date.parse(from) <= Date.parse(arrivals.from);
    const text = `Late spans that arrived before ${formatTime(from)} UTC are no longer recoverable.`;
    return { rows, notice: !isWhole && createNotice("warning", text) };
  } catch (error) {
    const reason = /** @type {Error} */ (error).message;
    return { rows: [], notice: createNotice("warning", `The late spans cannot be read: ${reason}`) };
  }
}

/**
 * @param {string} traceID @param {string} windowStart @param {string} [selectedSpanID]
 * @param {Arrivals} [arrivals] The time in which the window's late spans have arrived, if it has any.
 */
export const createWaterfall = (traceID, windowStart, selectedSpanID, arrivals) => renderAsynchronously(async () => {
  const windowRows = await fetchSpanRows(traceID, windowStart);
  const late = arrivals && await loadLateRows(traceID, arrivals, windowRows);
  const rows = windowRows.concat(late?.rows ?? []);
  const axis = computeTimeAxis(rows);
  const name = `spans ${traceID} ${windowStart}`;
  const openIndexes = new Set(getHistoryValue(`open ${name}`, /** @type {number[]} */ ([])));
  const list = createIncrementalList(name, [...rows.keys()], pageSize, (index) => {
    const element = /** @type {HTMLDetailsElement} */ (createElement("details.span", createSummary(rows[index], axis)));
    element.classList.toggle("first-late", index === windowRows.length);
    const appendDetails = () =>
      element.childElementCount === 1 && element.append(createSpanDetails(traceID, rows[index]));
    if ((element.open = openIndexes.has(index))) appendDetails();
    element.addEventListener("toggle", () => {
      appendDetails();
      openIndexes[element.open ? "add" : "delete"](index);
      if (element.isConnected) setHistoryValue(`open ${name}`, [...openIndexes]);
    });
    return element;
  });
  /** @param {Row} row */
  function selectRow(row) {
    const previous = list.element.querySelector(".selected");
    previous?.classList.remove("selected");
    previous?.removeAttribute("open");
    const element = list.revealItem(rows.indexOf(row));
    element.classList.add("selected");
    element.setAttribute("open", "");
    element.scrollIntoView({ block: "center" });
  }
  const selected = rows.find(({ span }) => span.spanId === selectedSpanID);
  if (selected) selectRow(selected);
  const ticks = [0, 0.5, 1].map((fraction) => createElement("span", formatSeconds(fraction * axis.seconds)));
  return createElement("div.waterfall",
    createElement("div.sticky", createToolbar(rows, selectRow),
      createElement("div.ruler.muted.small", createElement("span"), createElement("div.spread", ticks))),
    list.element, late?.notice);
});
