import { fetchJSON, formatAPIURL } from "../api.js";
import { createBadge, createCard, createFlowTable } from "../components.js";
import { createElement, createLink } from "../dom.js";
import { formatTime } from "../format.js";
import { createWaterfall } from "../waterfall.js";

/** @import {Explanation, TraceWindow} from "../types.js" */

/** @param {{status: string, summary: string}} outcome */
const createOutcome = ({ status, summary }) => createElement("p", createBadge("accent", status), " ", summary);

/** @param {string} id @param {TraceWindow} traceWindow */
function createWindowCards(id, traceWindow) {
  const { window_start: start, status, records } = traceWindow;
  return [
    createCard(`Window opened at ${formatTime(start)} UTC`, createOutcome(traceWindow), createFlowTable(records, "")),
    (status === "representative" || status === "linked") && createCard("Stored spans",
      createElement("p", createLink(formatAPIURL(["traces", id], { window_start: start }), "OTLP/JSON")),
      createWaterfall(id, start)),
    status === "repeat" &&
      createCard("The flow's representative", createWaterfall(records[0].trace_id, records[0].window_start)),
  ];
}

/** @param {Record<string, string>} query */
export async function renderTrace({ id }) {
  /** @type {Explanation} */
  const explanation = await fetchJSON(["traces", id, "explanation"]);
  return [
    createElement("h1", `Trace ${id}`),
    explanation.windows.length === 0 && createCard("Not found", createOutcome(explanation)),
    ...explanation.windows.flatMap((traceWindow) => createWindowCards(id, traceWindow)),
  ];
}
