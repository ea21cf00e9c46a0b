import { fetchJSON, sendChange } from "../api.js";
import { createBadge, createCard, createNotice } from "../components.js";
import { createButton, createElement, createLink, renderMessage, setAttributes } from "../dom.js";
import { createFilterForm } from "../filters.js";
import { formatCount, formatTime } from "../format.js";
import { renderAsynchronously } from "../loading.js";
import { formatRoute, navigateTo } from "../routes.js";
import { createTable } from "../tables.js";

/** @import {KeepRule, KeptTrace} from "../types.js" */

const refreshSeconds = 5;

/**
 * Shows the view again after change, or else its error in output.
 * @param {HTMLElement} output @param {Promise<unknown>} change
 */
const showOutcome = (output, change) => change.then(() => navigateTo(location.hash), (error) =>
  output.replaceChildren(setAttributes(createNotice("bad", renderMessage(error.message)), { role: "alert" })));

/** @param {string} label @param {Record<string, string>} attributes */
const createField = (label, attributes, className = "") => createElement(`label.${className}`,
  createElement("span.muted.small", label), setAttributes(createElement("input"), { spellcheck: "false", ...attributes }));

function createRuleForm() {
  const output = createElement("div");
  const form = /** @type {HTMLFormElement} */ (createElement("form.filters",
    createField("Name", { name: "name", required: "" }),
    createField("Filter", { name: "where", required: "", placeholder: "{ status = error }" }, "wide"),
    createField("For", { name: "for", placeholder: "no end, or 2h" }),
    createField("Most traces a second", { name: "max_per_second", type: "number", value: "100", required: "" }),
    createElement("button", "Add")));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const values = Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()]));
    const rule = { ...values, for: values.for || undefined, max_per_second: Number(values.max_per_second) };
    showOutcome(output, sendChange("POST", ["keep", "rules"], {}, rule));
  });
  return createCard("Add a rule", form, output);
}

/** @param {KeepRule} rule @param {HTMLElement} output */
const createRemoveButton = ({ name }, output) => createButton("Remove", () => {
  if (confirm(`Remove the rule ${name}? Its traces stay.`)) {
    showOutcome(output, sendChange("DELETE", ["keep", "rules", name]));
  }
});

/** @param {HTMLElement} output */
const createRuleCard = (output) => renderAsynchronously(async () => {
  /** @type {{rules: KeepRule[], paused: boolean}} */
  const { rules, paused } = await fetchJSON(["keep", "rules"]);
  return createCard("Rules",
    paused && createNotice("warning", "Every match counts as over the limit, because the disks or the store are nearly full."),
    createTable(rules, "None. Only one trace of each flow and bucket is stored.", [
      { title: "Name", render: ({ name }) => createLink(formatRoute("keep", { rule: name }), name) },
      { title: "Filter", render: ({ where }) => createElement("div.wrapped", createElement("code", where)) },
      { title: "From (UTC)", isNumber: true, render: (rule) => formatTime(rule.effective_at) },
      { title: "Until (UTC)", isNumber: true, render: (rule) => (rule.ends_at ? formatTime(rule.ends_at) : "–") },
      { title: "Limit", isNumber: true, render: (rule) => `${formatCount(rule.max_per_second)}/s` },
      { title: "Matched", isNumber: true, render: (rule) => formatCount(rule.matched) },
      { title: "Kept", isNumber: true, render: (rule) => formatCount(rule.kept) },
      { title: "Over the limit", isNumber: true, render: (rule) => formatCount(rule.over_limit) },
      { title: "", render: (rule) => createRemoveButton(rule, output) },
    ]));
}, refreshSeconds);

/** @param {Record<string, string>} query */
const createTraceTable = (query) => renderAsynchronously(async () => {
  /** @type {{traces: KeptTrace[], next: string}} */
  const { traces, next } = await fetchJSON(["keep", "traces"], query);
  return createElement("div",
    createTable(traces, "None.", [
      {
        title: "Trace",
        render: ({ trace_id: id }) => createLink(formatRoute("trace", { id }), createElement("code", id)),
      },
      { title: "Opened (UTC)", isNumber: true, render: (trace) => formatTime(trace.window_start) },
      { title: "Spans", isNumber: true, render: ({ group }) => (group ? formatCount(group.span_count) : "–") },
      {
        title: "Linked traces",
        isNumber: true,
        render: ({ group }) =>
          [group?.truncated && createBadge("warning", "truncated"), group ? formatCount(group.member_count - 1) : "–"],
      },
    ]),
    next && createElement("p", createLink(formatRoute("keep", { ...query, after: next }), "Older traces")));
}, refreshSeconds);

/** @param {Record<string, string>} query */
export async function renderKeptTraces(query) {
  const output = createElement("div");
  return [
    createElement("h1", "Kept traces"), createRuleCard(output), output, createRuleForm(),
    createCard(query.rule ? `Traces of the rule ${query.rule}` : "Pinned traces",
      createFilterForm("keep", query, [
        { name: "rule", label: "Rule, or empty for pins" },
        { name: "from", label: "From (UTC)", type: "datetime-local" },
        { name: "to", label: "To (UTC)", type: "datetime-local" },
      ]),
      createTraceTable(query)),
  ];
}
