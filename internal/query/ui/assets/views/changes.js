import { fetchJSON } from "../api.js";
import { findRecentStart, tryFetchBuckets } from "../buckets.js";
import { createCard, createFlowTable } from "../components.js";
import { createElement } from "../dom.js";
import { createFilterForm } from "../filters.js";
import { formatCount, formatTime } from "../format.js";
import { renderGrowingList } from "../lists.js";

/** @import {Changes} from "../types.js" */

const firstRowCount = 50;
const maxRowCount = 50_000;

/** @param {Changes} changes @param {Record<string, string>} query */
function describeRanges(changes, query) {
  const range = `From ${formatTime(changes.from)} UTC to ${query.to ? formatTime(changes.to) : "now"}`;
  return createElement("p.muted",
    changes.baseline_from === changes.baseline_to
      ? `${range}. No earlier bucket exists to compare with, so every flow is new.`
      : `${range}, compared with ${formatTime(changes.baseline_from)} to ${formatTime(changes.baseline_to)}.`,
    !changes.final && " Some of these buckets are not sealed, so the result can still change.");
}

/** @param {Record<string, string>} query */
export async function renderChanges(query) {
  const buckets = !query.from && await tryFetchBuckets();
  if (buckets) query.from = findRecentStart(buckets);
  return [
    createElement("h1", "Changes"),
    createFilterForm("changes", query, [
      { name: "from", label: "From (UTC)", type: "datetime-local" },
      { name: "to", label: "To (default: now)", type: "datetime-local" },
      { name: "baseline_from", label: "Baseline from (default: oldest bucket)", type: "datetime-local" },
      { name: "baseline_to", label: "Baseline to (default: From)", type: "datetime-local" },
    ]),
    renderGrowingList("changes", firstRowCount, async (limit, createMoreButton) => {
      /** @type {Changes} */
      const changes = await fetchJSON(["changes"], { ...query, limit: Math.min(limit, maxRowCount) });
      return createElement("div.stack",
        describeRanges(changes, query),
        createCard(`${formatCount(changes.new_count)} new`,
          createFlowTable(changes.new, "None."), createMoreButton(changes.new_count - changes.new.length)),
        changes.has_sealed_bucket
          ? createCard(`${formatCount(changes.vanished_count)} vanished`, createFlowTable(changes.vanished, "None."),
            createMoreButton(changes.vanished_count - changes.vanished.length))
          : createCard("Vanished", createElement("p.muted", "Unknown until a bucket of this range is sealed.")));
    }),
  ];
}
