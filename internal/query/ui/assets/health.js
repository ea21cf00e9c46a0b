/** The cluster's health, which is shown above every view. */

import { fetchStatus, statusTimeoutSeconds } from "./api.js";
import { createBadge, createNotice } from "./components.js";
import { createElement, createLink, renderMessage } from "./dom.js";
import { formatQuantity } from "./format.js";
import { renderAsynchronously } from "./loading.js";
import { formatRoute } from "./routes.js";

/** @import {Problem, Status} from "./types.js" */

const refreshSeconds = 3;
/** Each limited service has a notice, and many would displace the view. */
const maxNoticeCount = 3;

/** @type {string[]} The API addresses of the other nodes that were not down in the last status. */
let otherAddresses = [];

/** @param {string} colorClass @param {Problem} problem */
const describeProblem = (colorClass, { description, remedy = "" }) =>
  createNotice(colorClass, renderMessage(description), " ", createElement("span.muted", renderMessage(remedy)));

/** @param {Status} status */
function describeStatus(status) {
  otherAddresses = status.nodes.filter(({ id, state }) => id !== status.node && state !== "down")
    .map((node) => node.api_address);
  const colorClass = { ok: "good", degraded: "warning", delayed: "bad", unavailable: "bad" }[status.health];
  return createElement("div",
    createElement("p", createBadge(colorClass, status.health.toUpperCase()), " ",
      status.limited_services && createLink(formatRoute("services"),
        createBadge("bad", `${formatQuantity(status.limited_services.length, "service")} limited`)),
      renderMessage(status.summary)),
    status.problems.map((problem) => describeProblem("bad", problem)),
    status.notices.slice(0, maxNoticeCount).map((notice) => describeProblem("warning", notice)),
    status.notices.length > maxNoticeCount &&
      createElement("p.muted", createElement("code", "flowdedup status"),
        ` lists all ${status.notices.length} notices.`));
}

/** @param {Error} error */
function describeFailure(error) {
  const isTimeout = error.cause instanceof DOMException && error.cause.name === "TimeoutError";
  return createElement("p.unknown-health", createBadge("bad", "UNKNOWN"), " ",
    isTimeout ? `This node has not answered for ${statusTimeoutSeconds} s.` : renderMessage(error.message),
    " What the page shows may be out of date.",
    otherAddresses.length > 0 && ` Other nodes serve it too: ${otherAddresses.slice(0, 3).join(", ")}.`);
}

export const createHealthReport = () =>
  renderAsynchronously(() => fetchStatus().then(describeStatus, describeFailure), refreshSeconds);
