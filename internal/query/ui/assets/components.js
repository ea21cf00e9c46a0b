/** The elements that several views share. */

import { createElement, createLink, setAttributes, setStyle } from "./dom.js";
import { formatCount, formatPercentile, formatSeconds, getServiceColor } from "./format.js";
import { formatRoute } from "./routes.js";

/** @import {Child} from "./dom.js" */
/** @import {Flow, Histogram} from "./types.js" */

/** @param {string} title @param {(Child | Child[])[]} children */
export const createCard = (title, ...children) =>
  createElement("section.card", createElement("h2", title), ...children);

/** @param {string} label @param {string} value @param {Child} note */
export const createTile = (label, value, note) => createElement("div.card",
  createElement("div.muted.small", label), createElement("strong", value), createElement("div.muted.small", note));

/** @param {string} colorClass @param {string} text @param {string} [explanation] */
export const createBadge = (colorClass, text, explanation) =>
  setAttributes(createElement(`span.badge.${colorClass}`, text), explanation ? { title: explanation } : {});

/** @param {string} colorClass @param {(Child | Child[])[]} children */
export const createNotice = (colorClass, ...children) =>
  createElement(`p.notice.${colorClass}`, createElement("span", ...children));

/** Limits the width of a text from a span, and isolates its direction. @param {string} text */
export const createClippedText = (text, className = "") =>
  setAttributes(createElement(`bdi.clipped.${className}`, text || "(empty)"), { title: text });

/** @param {string} service @param {string} name */
export const createOperation = (service, name) => createElement("span.operation",
  setStyle(createElement("span.swatch"), { background: getServiceColor(service) }),
  createClippedText(service, "muted"), createClippedText(name));

/** Indents element to its depth in a tree, up to 20 levels. @param {HTMLElement} element @param {number} depth */
export const indentElement = (element, depth) => setStyle(element, { marginLeft: `${Math.min(depth, 20) * 12}px` });

/** Shows the bounds of the estimate in a tooltip. @param {Histogram} histogram @param {"p50" | "p99"} percentile */
export const createPercentile = (histogram, percentile) =>
  setAttributes(createElement("span", formatPercentile(histogram, percentile)),
    { title: histogram[`${percentile}_bounds_seconds`]?.map(formatSeconds).join(" to ") ?? "No duration" });

/** @param {string} id */
export const createTraceLink = (id) => createLink(formatRoute("trace", { id }), createElement("code", id));

/** @param {string} subject Names the trace. */
export const createLateWarning = (subject) => createNotice("warning",
  `Spans of ${subject} arrived after its window. They are not stored, and its flow counts none of their errors. `,
  createLink(formatRoute("late"), "See the late spans and their errors"));

/** @param {{fingerprint: string, bucket: string}} flow */
export const formatFlowRoute = (flow) => formatRoute("flow", { fingerprint: flow.fingerprint, bucket: flow.bucket });

/** @param {Flow} flow */
export const createFlowLink = (flow) =>
  createLink(formatFlowRoute(flow), createOperation(flow.root_service, flow.root_name));

/** @param {Flow} flow */
export const createFlowBadges = (flow) => [
  flow.error_count > 0 && createBadge("bad", "failing"),
  flow.new && createBadge("accent", "new"),
  flow.subset_of && createBadge("accent", "subset", "It has only some of the spans of an earlier flow."),
  flow.external_parent && createBadge("muted", "external parent", "Its root's parent is in another system."),
  !flow.complete && !flow.external_parent && createBadge("warning", "incomplete", "It has an orphan or several roots."),
  flow.may_be_partial &&
    createBadge("warning", "may be partial", "A refusal or a failure in the cluster may have cost this trace spans."),
  flow.duration_threshold_seconds > 0 && createBadge("warning", `≥ ${formatSeconds(flow.duration_threshold_seconds)}`,
    "The traces of this duration band are a flow of their own."),
  flow.member_count > 1 && createBadge("muted", `${formatCount(flow.member_count - 1)} linked`),
  flow.truncated && createBadge("warning", "truncated"),
];
