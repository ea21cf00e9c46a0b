import { fetchJSON, formatAPIURL, sendChange } from "../api.js";
import {
  createBadge, createCard, createFlowLink, createLateWarning, createNotice, createTraceLink,
} from "../components.js";
import { createButton, createElement, createLink, renderMessage } from "../dom.js";
import { formatCount, formatQuantity, formatTime } from "../format.js";
import { createLinkedTraceCard } from "../links.js";
import { refreshPeriodically, renderAsynchronously } from "../loading.js";
import { formatRoute } from "../routes.js";
import { createFlowTable, createTable } from "../tables.js";
import { createWaterfall } from "../waterfall.js";

/** @import {Explanation, Flow, FlowHistory, FlowRecord, KeptTrace, TraceWindow} from "../types.js" */

const refreshSeconds = 2;

/** @type {Record<string, string>} */
const spanTitles = {
  open: "Spans so far", pending: "Recovered spans", repeat: "Recovered spans", archived: "Recovered spans",
};

/** @param {string} id @param {string} [time] A hint for the archive. @returns {Promise<Explanation>} */
const fetchExplanation = (id, time) => fetchJSON(["traces", id, "explanation"], { time });

/** @param {{status: string, summary: string}} outcome */
const createOutcome = ({ status, summary }) => createElement("p", createBadge("accent", status), " ", summary);

/** Omits the counts and durations of records, which describe other flows. @param {Flow[]} records */
const createGroupTable = (records) => records.length > 0 && createElement("div",
  createElement("h3", "It is a linked trace in the groups of these representatives"),
  createTable(records, "", [
    { title: "Representative", render: (record) => createTraceLink(record.trace_id) },
    { title: "Representative's flow", render: createFlowLink },
    { title: "Bucket (UTC)", isNumber: true, render: (record) => formatTime(record.bucket) },
    { title: "Group size", isNumber: true, render: (record) => formatCount(record.member_count) },
  ]));

/** @param {string} id @param {string} windowStart @param {Flow} group */
const createMemberCard = (id, windowStart, group) => group.member_count > 1 && renderAsynchronously(async () => {
  /** @type {FlowRecord} */
  const record = await fetchJSON(["buckets", group.bucket, "flows", group.fingerprint]);
  return createLinkedTraceCard(record, id, windowStart);
});

/** @param {string} id @param {string} windowStart */
const createKeptGroupCard = (id, windowStart) => renderAsynchronously(async () => {
  /** @type {KeptTrace} */
  const { group } = await fetchJSON(["keep", "traces", id], { window_start: windowStart });
  return group && createLinkedTraceCard(group, id, windowStart);
});

/** @param {string} id @param {TraceWindow} traceWindow */
function createPinControl(id, { window_start: start, has_late_spans: hasLateSpans }) {
  const control = createElement("div");
  const button = createButton(hasLateSpans ? "Pin with its late spans" : "Pin", async () => {
    Object.assign(button, { disabled: true, textContent: "Pinning…" });
    /** @type {Promise<{late_span_count: number}>} */
    const pin = sendChange("POST", ["traces", id, "pin"], { window_start: start });
    control.replaceChildren(await pin.then(({ late_span_count: count }) => createElement("p",
      `It is pinned${count > 0 ? `, with ${formatQuantity(count, "late span")}` : ""}, and stays as long as its bucket. `,
      createLink(formatRoute("keep"), "See the pinned traces")),
    (error) => createNotice("bad", renderMessage(error.message))));
  });
  control.append(button);
  return control;
}

/** The figures of record grow until its bucket is sealed. @param {Flow} record */
const createOwnFlowTable = ({ bucket, fingerprint }) => renderAsynchronously(async () => {
  const to = new Date(Date.parse(bucket) + 1).toISOString();
  /** @type {FlowHistory} */
  const history = await fetchJSON(["flows", fingerprint], { from: bucket, to });
  const flows = history.buckets.map((flow) => ({ ...flow, first_arrival: history.first_arrival }));
  return createElement("div", createFlowTable(flows, "The bucket is no longer retained."),
    history.unsealed_buckets.length > 0 &&
      createElement("p.muted", "The bucket is not sealed, so these counts still grow."));
}, refreshSeconds);

/**
 * Returns the time from the close of a window until the next one opened.
 * @param {Explanation} explanation @param {TraceWindow} traceWindow
 */
const getLateArrivals = ({ windows }, traceWindow) =>
  ({ from: traceWindow.window_end, to: windows[windows.indexOf(traceWindow) + 1]?.window_start });

/** @param {Explanation} explanation @param {TraceWindow} traceWindow @param {string} [spanID] */
function createSpanCard(explanation, traceWindow, spanID) {
  const [id, { window_start: start, status }] = [explanation.trace_id, traceWindow];
  const lateArrivals = traceWindow.has_late_spans ? getLateArrivals(explanation, traceWindow) : undefined;
  return createCard(spanTitles[status] ?? "Stored spans",
    createElement("p", createLink(formatAPIURL(["traces", id], { recover: "true", window_start: start }), "OTLP/JSON"),
      lateArrivals &&
        [" · ", createLink(formatAPIURL(["traces", id, "late"], lateArrivals), "Late spans as OTLP/JSON")],
      status === "repeat" &&
        createElement("span.muted", " · A repeat can be read only until the lookback ends, or from an archive.")),
    createWaterfall(id, start, spanID, lateArrivals));
}

/** @param {Explanation} explanation @param {TraceWindow} traceWindow @param {string} [spanID] */
function createWindowSection(explanation, traceWindow, spanID) {
  const id = explanation.trace_id;
  const { window_start: start, status, fingerprint, records } = traceWindow;
  const isLinkedOrKept = status === "linked" || status === "kept";
  const ownRecords = records.slice(0, isLinkedOrKept ? 0 : 1);
  const isStored = status === "representative" || isLinkedOrKept;
  const section = createElement("div.stack",
    createCard(`Window opened at ${formatTime(start)} UTC`, createOutcome(traceWindow),
      traceWindow.has_late_spans && createLateWarning("this trace"),
      !traceWindow.is_archived && createPinControl(id, traceWindow),
      ownRecords.length > 0 &&
        [createElement("h3", "Its flow, over all traces of the bucket"), createOwnFlowTable(ownRecords[0])],
      isLinkedOrKept && fingerprint && createElement("p", "Its own flow is ",
        createLink(formatRoute("flow", { fingerprint }), createElement("code", fingerprint))),
      createGroupTable(records.slice(ownRecords.length)),
      traceWindow.may_have_more_records && createElement("p.muted", "It may be in more groups, which are not shown.")),
    createSpanCard(explanation, traceWindow, spanID),
    isStored && (status === "kept" || records.length === 0
      ? createKeptGroupCard(id, start) : createMemberCard(id, start, records[0])),
    status === "repeat" && records.length > 0 &&
      createCard("The flow's representative", createWaterfall(records[0].trace_id, records[0].window_start)));
  if (status === "open" || status === "pending") {
    refreshPeriodically(section, refreshSeconds, async () => {
      const latest = await fetchExplanation(id).catch(() => null); // The health report shows a failure.
      const current = latest?.windows.find((candidate) => candidate.window_start === start);
      if (latest && current && current.status !== status) {
        section.replaceWith(createWindowSection(latest, current, spanID));
      }
    });
  }
  return section;
}

/** @param {Record<string, string>} query */
export async function renderTrace(query) {
  const explanation = await fetchExplanation(query.id, query.time);
  const id = explanation.trace_id;
  return [
    createElement("h1", `Trace ${id}`),
    query.from_id && createElement("p", createLink(formatRoute("trace", { id: query.from_id, span: query.from_span }),
      "← The span that links here, in trace ", createElement("code", query.from_id))),
    explanation.windows.length === 0 && createCard("Not found", createOutcome(explanation),
      createElement("p.muted", "If this is a fingerprint, ",
        createLink(formatRoute("flow", { fingerprint: id }), "open its flow"), ".")),
    ...explanation.windows.map((traceWindow) => createWindowSection(explanation, traceWindow, query.span)),
  ];
}
