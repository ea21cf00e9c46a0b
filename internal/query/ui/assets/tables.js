/** Tables, and the columns that describe flows. */

import { createFlowBadges, createFlowLink, createPercentile } from "./components.js";
import { createButton, createElement, setAttributes } from "./dom.js";
import { formatCount, formatFirstSeen } from "./format.js";

/** @import {Child} from "./dom.js" */
/** @import {Flow} from "./types.js" */
/** @template Row @typedef {{title: string, isNumber?: boolean, render: (row: Row) => Child | Child[]}} Column */

/** @template Row @param {Row[]} rows @param {string} emptyText @param {Column<Row>[]} columns */
export function createTable(rows, emptyText, columns) {
  if (rows.length === 0) return createElement("p.muted", emptyText);
  /** @param {string} tagName @param {(column: Column<Row>) => Child | Child[]} getContent */
  const createRow = (tagName, getContent) => createElement("tr",
    columns.map((column) => createElement(column.isNumber ? `${tagName}.number` : tagName, getContent(column))));
  return createElement("table",
    createElement("thead", createRow("th", (column) => column.title)),
    createElement("tbody", rows.map((row) => createRow("td", (column) => column.render(row)))));
}

/**
 * Returns a column of buttons, each of which shows or hides details below its row.
 * @template Row @param {string} label @param {(row: Row) => HTMLElement} renderDetails @returns {Column<Row>}
 */
export const createDetailsColumn = (label, renderDetails) => ({
  title: "",
  isNumber: true,
  render(row) {
    /** @type {HTMLElement | undefined} */
    let details;
    const button = createButton(label, () => {
      const tableRow = /** @type {HTMLTableRowElement} */ (button.closest("tr"));
      details ??= createElement("tr.details",
        setAttributes(createElement("td", renderDetails(row)), { colspan: String(tableRow.cells.length) }));
      if (details.isConnected) details.remove();
      else tableRow.after(details);
      button.ariaExpanded = String(details.isConnected);
    });
    return setAttributes(button, { "aria-expanded": "false" });
  },
});

/** @template {Flow} Row @param {(flow: Row) => string | undefined} [getNote] @returns {Column<Row>} */
export const createRootColumn = (getNote) => ({
  title: "Root span",
  render(flow) {
    const note = getNote?.(flow);
    return [createFlowLink(flow), ...createFlowBadges(flow), note && createElement("div.muted.small", note)];
  },
});

/** @type {Column<Flow>[]} */
export const flowFigureColumns = [
  { title: "Fingerprint", render: (flow) => createElement("code.muted", flow.fingerprint.slice(0, 8)) },
  { title: "Spans", isNumber: true, render: (flow) => formatCount(flow.span_count) },
  { title: "Traces in bucket", isNumber: true, render: (flow) => formatCount(flow.occurrence_count) },
  { title: "Errors", isNumber: true, render: (flow) => formatCount(flow.error_count) },
  {
    title: "Failed roots",
    isNumber: true,
    render: ({ root_error_count: count }) => (count === undefined ? "–" : formatCount(count)),
  },
  { title: "p50", isNumber: true, render: (flow) => createPercentile(flow.root_duration, "p50") },
  { title: "p99", isNumber: true, render: (flow) => createPercentile(flow.root_duration, "p99") },
  { title: "First seen (UTC)", isNumber: true, render: formatFirstSeen },
];

/** @param {Flow[]} flows @param {string} emptyText */
export const createFlowTable = (flows, emptyText) =>
  createTable(flows, emptyText, [createRootColumn(), ...flowFigureColumns]);
