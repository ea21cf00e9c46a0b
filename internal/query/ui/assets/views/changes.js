import { fetchBuckets, fetchJSON, findRecentStart } from "../api.js";
import { createCard, createFlowTable } from "../components.js";
import { createElement, renderAsynchronously } from "../dom.js";
import { createFilterForm } from "../filters.js";
import { formatCount, formatTime } from "../format.js";

/** @import {Changes, Flow} from "../types.js" */

/** @param {string} kind @param {number} totalCount @param {Flow[]} flows */
const createFlowCard = (kind, totalCount, flows) => createCard(
  `${formatCount(totalCount)} ${kind}${totalCount > flows.length ? `, the first ${flows.length} shown` : ""}`,
  createFlowTable(flows, "None."));

/** @param {Record<string, string>} query */
async function renderComparison(query) {
  /** @type {Changes} */
  const changes = await fetchJSON(["changes"], { limit: 50, ...query });
  return createElement("div.stack",
    createElement("p.muted", `${formatTime(changes.from)} to ${formatTime(changes.to)}, compared with `,
      `${formatTime(changes.baseline_from)} to ${formatTime(changes.baseline_to)}.`,
      !changes.final && " Some of these buckets are not sealed, so the result can still change."),
    createFlowCard("new", changes.new_count, changes.new),
    createFlowCard("vanished", changes.vanished_count, changes.vanished));
}

/** @param {Record<string, string>} query */
export async function renderChanges(query) {
  query.from ??= findRecentStart(await fetchBuckets());
  return [
    createElement("h1", "New and vanished flows"),
    createFilterForm("changes", query, [
      { name: "from", label: "From (UTC)", type: "datetime-local" },
      { name: "to", label: "To (default: now)", type: "datetime-local" },
      { name: "baseline_from", label: "Baseline from (default: oldest bucket)", type: "datetime-local" },
      { name: "baseline_to", label: "Baseline to (default: From)", type: "datetime-local" },
    ]),
    renderAsynchronously(() => renderComparison(query)),
  ];
}
