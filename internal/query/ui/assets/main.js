/** Shows the view that the URL's fragment names. The fragment holds all of a view's state. */

import { formatRoute } from "./api.js";
import { createElement, renderAsynchronously } from "./dom.js";
import { renderCardinality } from "./views/cardinality.js";
import { renderChanges } from "./views/changes.js";
import { renderFlow } from "./views/flow.js";
import { renderFlows } from "./views/flows.js";
import { renderLateSpans } from "./views/late.js";
import { renderOverview } from "./views/overview.js";
import { renderTrace } from "./views/trace.js";

/** @import {Child} from "./dom.js" */
/** @type {Map<string, (query: Record<string, string>) => Promise<Child[]>>} */
const views = new Map(Object.entries({
  "#/flows": renderFlows,
  "#/flow": renderFlow,
  "#/changes": renderChanges,
  "#/trace": renderTrace,
  "#/late": renderLateSpans,
  "#/cardinality": renderCardinality,
}));

function showView() {
  const path = location.hash.split("?")[0] || "#/";
  const query = Object.fromEntries(new URLSearchParams(location.hash.slice(path.length)));
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === path ? "page" : null;
  }
  const render = views.get(path) ?? renderOverview;
  document.querySelector("main")?.replaceChildren(
    renderAsynchronously(async () => createElement("div.stack", await render(query))));
}

const searchForm = document.forms[0];
searchForm.addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = formatRoute("trace", { id: String(new FormData(searchForm).get("id")).trim() });
});
addEventListener("hashchange", showView);
showView();
