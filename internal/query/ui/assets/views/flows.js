import { fetchResponse, formatAPIURL } from "../api.js";
import { createBucketFrame } from "../bucket_view.js";
import { createCard, createNotice } from "../components.js";
import { createElement } from "../dom.js";
import { formatCount } from "../format.js";
import { renderGrowingList } from "../lists.js";
import { completeServiceName, serviceField } from "../service_filter.js";
import { createFlowTable } from "../tables.js";

/** @import {Field} from "../filters.js" */

const firstRowCount = 100;

/** @type {Field[]} */
const filterFields = [
  { name: "search", label: "Search" },
  serviceField,
  { name: "operation", label: "Operation" },
  { name: "tag", label: "Tag key=value" },
  { name: "max_count", label: "Max. traces", type: "number" },
  { name: "errors", label: "Errors", options: [["", "Any"], ["true", "Failing"], ["false", "None"]] },
  { name: "new", label: "Age", options: [["", "Any"], ["true", "New"]] },
  { name: "subset", label: "Subset", options: [["", "Any"], ["true", "Only"], ["false", "None"]] },
  { name: "complete", label: "Shape", options: [["", "Any"], ["true", "Complete"], ["false", "Incomplete"]] },
  {
    name: "sort",
    label: "Order",
    options: [["count", "Frequent"], ["rare", "Rare"], ["errors", "Errors"], ["slow", "Slow"], ["new", "Newest"]],
  },
];

/** @param {Record<string, string>} query */
export async function renderFlows(query) {
  const { elements, getBucket } = await createBucketFrame("flows", "Flows", query, filterFields);
  const filters = Object.fromEntries(Object.entries(query).filter(([name]) => name !== "bucket" && name !== "offset"));
  return [...elements, renderGrowingList("flows", firstRowCount, async (limit, createMoreButton) => {
    const bucket = await getBucket();
    const response = await fetchResponse(
      formatAPIURL(["buckets", bucket.start, "flows"], { sort: "count", ...filters, limit, summary: "true" }));
    const flows = (await response.text()).split("\n").filter(Boolean).map((line) => JSON.parse(line));
    const matchCount = Number(response.headers.get("Flowdedup-Match-Count"));
    return createElement("div.stack",
      bucket.may_have_lost_spans &&
        createNotice("warning", "This bucket may lack spans of nodes that were declared lost."),
      matchCount === 0 && await completeServiceName("flows", query),
      createCard(`${formatCount(matchCount)} matching`,
        bucket.state && bucket.state !== "sealed" &&
          createElement("p.muted", "This bucket is not sealed, so its flows, counts and order still change."),
        createFlowTable(flows, "No flow of this bucket matches."),
        createMoreButton(matchCount - flows.length)));
  })];
}
