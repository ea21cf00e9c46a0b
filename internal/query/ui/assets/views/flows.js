import { fetchBuckets, fetchResponse, findDefaultBucket, formatRoute } from "../api.js";
import { createCard, createFlowTable } from "../components.js";
import { createElement, createLink } from "../dom.js";
import { createBucketField, createFilterForm } from "../filters.js";
import { formatCount } from "../format.js";

/** @import {Field} from "../filters.js" */

const pageSize = 100;

/** @type {Field[]} */
const filterFields = [
  { name: "search", label: "Search" },
  { name: "service", label: "Service" },
  { name: "operation", label: "Operation" },
  { name: "tag", label: "Tag key=value" },
  { name: "max_count", label: "Max. traces", type: "number" },
  { name: "errors", label: "Errors", options: [["", "Any"], ["true", "Failing"], ["false", "None"]] },
  { name: "new", label: "Age", options: [["", "Any"], ["true", "New"]] },
  { name: "complete", label: "Shape", options: [["", "Any"], ["true", "Complete"], ["false", "Incomplete"]] },
  {
    name: "sort",
    label: "Order",
    options: [["count", "Frequent"], ["rare", "Rare"], ["errors", "Errors"], ["slow", "Slow"], ["new", "Newest"]],
  },
];

/**
 * The server filters and sorts, so the document never has more than pageSize rows.
 * @param {Record<string, string>} query
 */
export async function renderFlows(query) {
  const buckets = await fetchBuckets();
  const { bucket = findDefaultBucket(buckets).start, ...filters } = query;
  const response = await fetchResponse(["buckets", bucket, "flows"],
    { sort: "count", ...filters, limit: pageSize, summary: "true" });
  const flows = (await response.text()).split("\n").filter(Boolean).map((line) => JSON.parse(line));
  const matchCount = Number(response.headers.get("Flowdedup-Match-Count"));
  const offset = Number(query.offset ?? 0);
  /** @param {number} target @param {string} text */
  const createPageLink = (target, text) => createElement("span", target >= 0 && target < matchCount &&
    createLink(formatRoute("flows", { ...query, bucket, offset: target }), text));
  return [
    createElement("h1", "Flows"),
    createFilterForm("flows", { ...query, bucket }, [createBucketField(buckets), ...filterFields]),
    buckets.find(({ start }) => start === bucket)?.may_have_lost_spans &&
      createElement("p.warning", "This bucket may lack spans of nodes that were declared lost."),
    createCard(`${formatCount(matchCount)} matching`,
      createFlowTable(flows, "No flow of this bucket matches."),
      matchCount > pageSize && createElement("div.spread",
        createPageLink(offset - pageSize, "Previous"),
        createElement("span.muted", `${formatCount(offset + 1)} to ${formatCount(offset + flows.length)}`),
        createPageLink(offset + pageSize, "Next"))),
  ];
}
