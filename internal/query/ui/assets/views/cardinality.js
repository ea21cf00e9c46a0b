import { fetchJSON } from "../api.js";
import { createBucketFrame } from "../bucket_view.js";
import { createCard, createClippedText, createOperation, createTable } from "../components.js";
import { createElement, createLink } from "../dom.js";
import { formatCount } from "../format.js";
import { renderAsynchronously } from "../loading.js";
import { formatRoute } from "../routes.js";

/** @import {Column} from "../components.js" */
/** @import {Cardinality, CardinalityReport, NameRule} from "../types.js" */

/** @type {Column<Cardinality>[]} */
const countColumns = [
  { title: "Examples", render: (cause) => createClippedText(cause.examples.join(", "), "muted") },
  { title: "Distinct values", isNumber: true, render: (cause) => formatCount(cause.value_count) },
  { title: "Flows", isNumber: true, render: (cause) => formatCount(cause.flow_count) },
  { title: "Excess flows", isNumber: true, render: (row) => createElement("b", formatCount(row.excess_flow_count)) },
];

/**
 * Returns a command that is safe to paste: quoted, and with RE2 escapes for control characters.
 * @param {NameRule} rule
 */
function formatRuleCommand(rule) {
  const flags = Object.entries(rule).map(([name, value]) => `--${name}='${value.replaceAll("'", "'\\''")}'`);
  return `flowdedup config name-rule add ${flags.join(" ")}`
    .replace(/\p{C}/gu, (character) => `\\x{${character.codePointAt(0)?.toString(16)}}`);
}

/** @param {string} bucket */
async function renderReport(bucket) {
  /** @type {CardinalityReport} */
  const report = await fetchJSON(["buckets", bucket, "cardinality"], { limit: 15 });
  /** @param {string} name @param {string} value */
  const createFilterLink = (name, value) =>
    createLink(formatRoute("flows", { bucket, [name]: value }), createClippedText(value));
  return createElement("div.stack",
    createElement("p.muted",
      `${report.sampled ? "A sample of " : ""}${formatCount(report.flow_count)} complete flows. `,
      "Excess flows would disappear if a row's values did not distinguish flows."),
    createCard("Span names that differ only in identifiers",
      createTable(report.names, "None.",
        [{ title: "Template", render: (name) => createOperation(name.service, name.template) }, ...countColumns]),
      report.names.length > 0 && createElement("div", createElement("h3", "To merge the names of the first template"),
        createElement("code", formatRuleCommand(report.names[0].suggested_rule)))),
    createCard("Span names by service", createTable(report.services, "None.",
      [{ title: "Service", render: ({ service }) => createFilterLink("service", service) }, ...countColumns])),
    createCard("Tag keys", createTable(report.tag_keys, "None.",
      [{ title: "Key", render: ({ key }) => createFilterLink("tag", key) }, ...countColumns])));
}

/** @param {Record<string, string>} query */
export async function renderCardinality(query) {
  const { elements, getBucket } = await createBucketFrame("cardinality", "Cardinality", query, []);
  return [...elements, renderAsynchronously(async () => renderReport((await getBucket()).start))];
}
