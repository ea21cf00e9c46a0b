/** Reads a trace and its late spans, and arranges its spans as a tree. */

import { fetchJSON, fetchResponse, formatAPIURL } from "./api.js";

/** @import {AnyValue, Attribute, Span, TracesData} from "./types.js" */
/**
 * @typedef {object} Row
 * @property {Span} span
 * @property {Attribute[]} resource
 * @property {string} service
 * @property {bigint} start In Unix nanoseconds, or zero if the span has no start time.
 * @property {number | undefined} duration In seconds. Undefined if a time is absent or the end precedes the start.
 * @property {boolean} isError
 * @property {boolean} isLate
 * @property {number} depth
 * @property {Row[]} children In order of start time.
 */
/** @typedef {{from: string, to?: string}} Arrivals A half-open range of arrival times. */

export const statusNames = ["UNSET", "OK", "ERROR"];
export const kindNames = ["unspecified", "internal", "server", "client", "producer", "consumer"];

/** The order of the spans that share an ID: the caller's half precedes the callee's. */
const [callerRank, otherRank, calleeRank] = [0, 1, 2];

/** @param {Row} row */
function getRank({ span }) {
  const kind = kindNames[span.kind ?? 0];
  if (kind === "client" || kind === "producer") return callerRank;
  return kind === "server" || kind === "consumer" ? calleeRank : otherRank;
}

/** @param {AnyValue} [value] @returns {string} */
function formatValue(value = {}) {
  if (value.arrayValue) return `[${(value.arrayValue.values ?? []).map(formatValue).join(", ")}]`;
  if (value.kvlistValue) return `{${listEntries(value.kvlistValue.values).map((pair) => pair.join(": ")).join(", ")}}`;
  return String(Object.values(value)[0] ?? "");
}

/** @param {Attribute[]} [attributes] @returns {string[][]} */
export const listEntries = (attributes = []) => attributes.map(({ key = "", value }) => [key, formatValue(value)]);

/** Returns the spans in order of start time. @param {TracesData} trace @returns {Row[]} */
function listRows(trace, isLate = false) {
  return trace.resourceSpans.flatMap((resourceSpans) => {
    const resource = resourceSpans.resource?.attributes ?? [];
    const service = formatValue(resource.find(({ key }) => key === "service.name")?.value) || "unknown_service";
    return resourceSpans.scopeSpans.flatMap(({ spans }) => spans).map((span) => {
      const [start, end] = [BigInt(span.startTimeUnixNano ?? 0), BigInt(span.endTimeUnixNano ?? 0)];
      const duration = start > 0n && end >= start && end < 2n ** 63n ? Number(end - start) / 1e9 : undefined;
      const isError = statusNames[span.status?.code ?? 0] === "ERROR";
      return { span, resource, service, start, duration, isError, isLate, depth: 0, children: [] };
    });
  }).sort((left, right) => Number(left.start - right.start));
}

/** Returns the number of rows that start before time. @param {Row[]} rows In order of start. @param {bigint} time */
function countEarlier(rows, time) {
  let [low, high] = [0, rows.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (rows[middle].start < time) low = middle + 1;
    else high = middle;
  }
  return low;
}

/** @param {Row} row */
const getGroupKey = (row) => `${getRank(row)}${row.service}`;

/**
 * Returns the possible parents of child among spans that share an ID, by the rule of internal/shape/parents.go.
 * @param {Row} child
 * @param {Row[]} sharing In order of rank, service and start.
 * @param {Map<string, Row[]>} byRankAndService
 */
function selectGroup(child, sharing, byRankAndService) {
  const ranks = getRank(child) === calleeRank ? [calleeRank, otherRank] : [calleeRank, otherRank, callerRank];
  const keys = [...ranks.map((rank) => `${rank}${child.service}`), getGroupKey(sharing[sharing.length - 1])];
  return keys.map((key) => byRankAndService.get(key)).find(Boolean);
}

/** Fills the children of rows, and returns those without a parent. @param {Row[]} rows In order of start time. */
function linkChildren(rows) {
  const byID = Map.groupBy(rows, (row) => /** @type {string | undefined} */ (row.span.spanId));
  /** @type {Map<Row[], Map<string, Row[]>>} */
  const sharedIndexes = new Map();
  for (const sharing of byID.values()) {
    if (sharing.length === 1) continue;
    sharing.sort((left, right) =>
      getRank(left) - getRank(right) || Number(left.service > right.service) - Number(left.service < right.service));
    sharedIndexes.set(sharing, Map.groupBy(sharing, getGroupKey));
  }
  /** @param {Row} row */
  function listAttempts(row) {
    const own = byID.get(row.span.spanId) ?? [row];
    if (getRank(row) > getRank(own[0])) return sharedIndexes.get(own)?.get(getGroupKey(own[0]));
    const sharing = byID.get(row.span.parentSpanId);
    const index = sharing && sharedIndexes.get(sharing);
    return index ? selectGroup(row, sharing, index) : sharing;
  }
  /** @type {Map<string, number>} */
  const copyCounts = new Map();
  /** Copies of row go to successive copies of its parent. @param {Row} row */
  function findParent(row) {
    const attempts = listAttempts(row) ?? [];
    if (attempts.length < 2) return attempts.at(0);
    const key = `${row.span.spanId} ${row.start} ${getGroupKey(row)}`;
    const copyIndex = copyCounts.get(key) ?? 0;
    copyCounts.set(key, copyIndex + 1);
    const { start } = attempts[Math.max(countEarlier(attempts, row.start + 1n) - 1, 0)];
    const first = countEarlier(attempts, start);
    return attempts[first + (copyIndex % (countEarlier(attempts, start + 1n) - first))];
  }
  /** @type {Row[]} */
  const roots = [];
  for (const row of rows) (findParent(row)?.children ?? roots).push(row);
  return roots;
}

/**
 * Returns the rows of a stored, recoverable or open trace, as arrangeRows does.
 * @param {string} traceID @param {string} [windowStart] The default is the earliest window.
 * @param {{bucket: string, fingerprint: string}} [group] Selects the window that is in this record's group.
 */
export async function fetchSpanRows(traceID, windowStart, group) {
  const query = { recover: "true", window_start: windowStart, ...group };
  return arrangeRows(listRows(await fetchJSON(["traces", traceID], query)));
}

/** @param {Row} row */
const getCopyKey = ({ span, service, start, duration }) =>
  JSON.stringify([span.spanId, span.name, span.kind, service, String(start), duration]);

/**
 * Returns the late spans, as arrangeRows does, and the time from which their arrivals are recoverable.
 * @param {string} traceID @param {Arrivals} arrivals
 * @param {Row[]} windowRows A retry can deliver one of these again after the window. Such a copy is omitted.
 */
export async function fetchLateRows(traceID, arrivals, windowRows) {
  const response = await fetchResponse(formatAPIURL(["traces", traceID, "late"], { ...arrivals }));
  const windowKeys = new Set(windowRows.map(getCopyKey));
  const rows = listRows(await response.json(), true).filter((row) => !windowKeys.has(getCopyKey(row)));
  return { rows: arrangeRows(rows), from: response.headers.get("Flowdedup-Arrivals-From") ?? arrivals.from };
}

/**
 * Returns every span once, after its parent. A tree starts at each root, each orphan and one span of each parent cycle.
 * @param {Row[]} rows In order of start time.
 */
function arrangeRows(rows) {
  const stack = linkChildren(rows).concat(rows).reverse();
  /** @type {Set<Row>} */
  const sorted = new Set();
  for (let row = stack.pop(); row; row = stack.pop()) {
    if (sorted.has(row)) continue;
    sorted.add(row);
    row.children = row.children.filter((child) => !sorted.has(child));
    for (const child of row.children.toReversed()) {
      child.depth = row.depth + 1;
      stack.push(child);
    }
  }
  return [...sorted];
}

/** Returns the seconds of row during which none of its children runs. @param {Row} row */
export function computeSelfSeconds({ start, duration = 0, children }) {
  let [coveredSeconds, coveredUntil] = [0, 0];
  for (const child of children) {
    const offset = Number(child.start - start) / 1e9;
    const end = Math.min(offset + (child.duration ?? 0), duration);
    coveredSeconds += Math.max(end - Math.max(offset, coveredUntil), 0);
    coveredUntil = Math.max(coveredUntil, end);
  }
  return duration - coveredSeconds;
}
