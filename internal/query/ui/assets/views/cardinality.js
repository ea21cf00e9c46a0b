import { fetchJSON } from "../api.js";
import { createBucketFrame } from "../bucket_view.js";
import { createCard, createClippedText, createOperation } from "../components.js";
import { createElement, createLink } from "../dom.js";
import { formatCount } from "../format.js";
import { renderAsynchronously } from "../loading.js";
import { formatRoute } from "../routes.js";
import { createTable } from "../tables.js";

/** @import {Column} from "../tables.js" */
/** @import {Cardinality, CardinalityReport, ConnectionSetup, Repetition} from "../types.js" */

/** @type {Column<Cardinality>[]} */
const countColumns = [
  { title: "Examples", render: (cause) => createClippedText(cause.examples.join(", "), "muted") },
  { title: "Distinct values", isNumber: true, render: (cause) => formatCount(cause.value_count) },
  { title: "Flows", isNumber: true, render: (cause) => formatCount(cause.flow_count) },
  { title: "Excess flows", isNumber: true, render: (row) => createElement("b", formatCount(row.excess_flow_count)) },
];

/**
 * Shows a command for this cluster that is safe to paste: quoted, and with RE2 escapes for control characters.
 * @param {string} title @param {string} subcommand @param {Record<string, string>} values
 */
function createCommand(title, subcommand, values) {
  const flags = Object.entries({ api: new URL(".", location.href).href, ...values })
    .map(([name, value]) => `--${name}='${value.replaceAll("'", "'\\''")}'`);
  const command = `flowdedup ${subcommand} ${flags.join(" ")}`
    .replace(/\p{C}/gu, (character) => `\\x{${character.codePointAt(0)?.toString(16)}}`);
  return createElement("div", createElement("h3", title), createElement("code.command", command));
}

/** @param {Repetition} repetition */
const createRepetitionCard = ({ suggested_max_sibling_count: suggestedCount, limits, operations }) =>
  createCard("Loops of different lengths", suggestedCount === 0
    ? createElement("p.muted", "Too few flows differ only in their numbers of equal siblings to matter.")
    : [
      createElement("div.columns",
        createElement("div", createTable(operations, "", [
          { title: "Repeated span", render: (operation) => createOperation(operation.service, operation.name) },
          { title: "Repeats up to", isNumber: true, render: (operation) => formatCount(operation.max_count) },
          { title: "Flows", isNumber: true, render: (operation) => formatCount(operation.flow_count) },
        ])),
        createElement("div", createTable(limits, "", [
          { title: "Equal siblings beyond", isNumber: true, render: (row) => formatCount(row.max_sibling_count) },
          { title: "Excess flows", isNumber: true, render: (row) => formatCount(row.excess_flow_count) },
        ]))),
      createCommand("To merge these flows", "config set", { "max-sibling-count": String(suggestedCount) }),
    ]);

/** @param {ConnectionSetup} setup */
const createConnectionCard = (setup) => createCard("Connection setup",
  createElement("p.muted", `Flows that open a connection (${setup.names.join(", ")}): ${formatCount(setup.flow_count)}. `,
    "Any request may do that, so such spans keep creating new flows."),
  createCommand("To ignore them unless they fail", "config name-rule add",
    { pattern: setup.suggested_rule.pattern, ignore: "true" }));

/** @param {string} bucket */
async function renderReport(bucket) {
  /** @type {CardinalityReport} */
  const report = await fetchJSON(["buckets", bucket, "cardinality"], { limit: 15 });
  /** @param {string} name @param {string} value */
  const createFilterLink = (name, value) =>
    createLink(formatRoute("flows", { bucket, [name]: value }), createClippedText(value));
  return createElement("div.stack",
    createElement("p.muted",
      `${report.sampled ? "A sample of " : ""}${formatCount(report.flow_count)} flows. `,
      "Excess flows would disappear if a row's values did not distinguish flows."),
    createRepetitionCard(report.repetition),
    report.connection_setup !== null && createConnectionCard(report.connection_setup),
    createCard("Span names that differ only in identifiers",
      createTable(report.names, "None.",
        [{ title: "Template", render: (name) => createOperation(name.service, name.template) }, ...countColumns]),
      report.names.length > 0 && createCommand("To merge the names of the first template",
        "config name-rule add", report.names[0].suggested_rule)),
    createCard("Span names by service", createTable(report.services, "None.",
      [{ title: "Service", render: ({ service }) => createFilterLink("service", service) }, ...countColumns])),
    createCard("Tag keys", createTable(report.tag_keys, "None.",
      [{ title: "Key", render: ({ key }) => createFilterLink("tag", key) }, ...countColumns]),
      report.suggested_tag_keys !== null &&
        createCommand("The first key is the largest cause. If its values need not distinguish flows", "config set",
          { "tag-keys": report.suggested_tag_keys.join(",") })));
}

/** @param {Record<string, string>} query */
export async function renderCardinality(query) {
  const { elements, getBucket } = await createBucketFrame("cardinality", "Cardinality", query, []);
  return [...elements, renderAsynchronously(async () => renderReport((await getBucket()).start))];
}
