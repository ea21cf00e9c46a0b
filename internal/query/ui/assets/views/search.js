import { fetchJSON } from "../api.js";
import { createBadge, createCard } from "../components.js";
import { createElement, createLink } from "../dom.js";
import { createFilterForm } from "../filters.js";
import { formatCount, formatSeconds, formatTime } from "../format.js";
import { renderAsynchronously } from "../loading.js";
import { formatRoute } from "../routes.js";
import { createTable } from "../tables.js";

/** @import {Column} from "../tables.js" */
/** @import {FoundTrace} from "../types.js" */

/** @type {Column<FoundTrace>[]} */
const columns = [
  {
    title: "Trace",
    render: (trace) => createLink(formatRoute("trace", { id: trace.trace_id }),
      createElement("bdi.muted", trace.root_service), " ", createElement("bdi.wrapped", trace.root_name)),
  },
  { title: "ID", render: (trace) => createElement("code.muted", trace.trace_id) },
  { title: "Stored as", render: (trace) => createBadge("muted", trace.role) },
  { title: "Opened (UTC)", isNumber: true, render: (trace) => formatTime(trace.window_start) },
  {
    title: "Duration",
    isNumber: true,
    render: (trace) => (trace.duration_seconds === null ? "–" : formatSeconds(trace.duration_seconds)),
  },
  { title: "Spans", isNumber: true, render: (trace) => formatCount(trace.span_count) },
];

/** @param {Record<string, string>} query */
async function renderMatches(query) {
  /** @type {{traces: FoundTrace[], next: string}} */
  const { traces, next } = await fetchJSON(["search"], { ...query, q: query.q || "{}", limit: 50 });
  return createCard("Newest matches",
    createTable(traces, "No stored trace matches. Repeats are stored only under a keep rule.", columns),
    next && createElement("p", createLink(formatRoute("search", { ...query, after: next }), "Older traces")));
}

/** @param {Record<string, string>} query */
export async function renderSearch(query) {
  return [
    createElement("h1", "Search"),
    createFilterForm("search", query, [
      { name: "q", label: 'Filter, such as { span.payment.id = "p_7" || status = error }', isWide: true },
      { name: "from", label: "From (UTC)", type: "datetime-local" },
      { name: "to", label: "To (UTC)", type: "datetime-local" },
    ]),
    renderAsynchronously(() => renderMatches(query)),
  ];
}
