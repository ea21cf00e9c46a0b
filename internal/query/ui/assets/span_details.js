/** The fields of one span, which the waterfall shows when the span is selected. */

import { createElement } from "./dom.js";
import { formatSeconds } from "./format.js";
import { createTargetLink } from "./links.js";
import { computeSelfSeconds, kindNames, listEntries, statusNames } from "./spans.js";

/** @import {Row} from "./spans.js" */

/** @param {string} title @param {(string | HTMLElement)[][]} entries */
const createEntryList = (title, entries) => entries.length > 0 && createElement("div", createElement("h3", title),
  createElement("dl", entries.flatMap(([key, value]) => [createElement("dt", key), createElement("dd", value)])));

/** @param {bigint} nanoseconds */
const formatTimestamp = (nanoseconds) =>
  (nanoseconds > 0n ? new Date(Number(nanoseconds / 1_000_000n)).toISOString() : "not set");

/** @param {bigint} time @param {bigint} spanStart */
const describeEventTime = (time, spanStart) => (time > 0n && spanStart > 0n
  ? ["after span start", formatSeconds(Number(time - spanStart) / 1e9)]
  : ["time", formatTimestamp(time)]);

/** @param {Row["span"]} span */
function listDroppedCounts({ droppedLinksCount, droppedEventsCount, droppedAttributesCount }) {
  const counts = { links: droppedLinksCount, events: droppedEventsCount, attributes: droppedAttributesCount };
  return Object.entries(counts).filter(([, count]) => count).map(([kind, count]) => [kind, String(count)]);
}

/** @param {string} traceID @param {Row} row */
export function createSpanDetails(traceID, row) {
  const { span, service, resource, start, duration } = row;
  return createElement("div.span-details",
    createEntryList("Span", [
      ["service", service],
      ["name", span.name ?? ""],
      ["span ID", span.spanId],
      ["kind", kindNames[span.kind ?? 0] ?? String(span.kind)],
      ["start", formatTimestamp(start)],
      duration === undefined
        ? ["end", formatTimestamp(BigInt(span.endTimeUnixNano ?? 0))]
        : ["duration", `${formatSeconds(duration)}, ${formatSeconds(computeSelfSeconds(row))} outside children`],
      ["status", `${statusNames[span.status?.code ?? 0] ?? span.status?.code} ${span.status?.message ?? ""}`],
    ]),
    createEntryList("Dropped by the SDK", listDroppedCounts(span)),
    createEntryList("Attributes", listEntries(span.attributes)),
    (span.events ?? []).map((event) => createEntryList("Event", [
      ["name", event.name ?? ""],
      describeEventTime(BigInt(event.timeUnixNano ?? 0), start),
      ...listEntries(event.attributes),
    ])),
    (span.links ?? []).map((link) => createEntryList("Link", [
      ["trace", createTargetLink(link, { traceID, spanID: span.spanId })],
      ["span ID", link.spanId ?? ""],
      ...listEntries(link.attributes),
    ])),
    createEntryList("Resource", listEntries(resource)));
}
