/** Shows the view that the URL's fragment names. The fragment holds all of a view's parameters. */

import { cancelViewRequests } from "./api.js";
import { createElement } from "./dom.js";
import { createHealthReport } from "./health.js";
import { renderAsynchronously, waitUntilLoaded } from "./loading.js";
import { formatRoute, getHistoryValue, navigateTo, setHistoryValue } from "./routes.js";
import { renderCardinality } from "./views/cardinality.js";
import { renderChanges } from "./views/changes.js";
import { renderFlow } from "./views/flow.js";
import { renderFlows } from "./views/flows.js";
import { renderKeptTraces } from "./views/keep.js";
import { renderLateSpans } from "./views/late.js";
import { renderOverview } from "./views/overview.js";
import { renderSearch } from "./views/search.js";
import { renderServices } from "./views/services.js";
import { renderTrace } from "./views/trace.js";
import { renderTraffic } from "./views/traffic.js";

/** @import {Child} from "./dom.js" */
/** @type {Map<string, (query: Record<string, string>) => Promise<Child[]>>} */
const views = new Map(Object.entries({
  "#/flows": renderFlows,
  "#/flow": renderFlow,
  "#/changes": renderChanges,
  "#/traffic": renderTraffic,
  "#/trace": renderTrace,
  "#/search": renderSearch,
  "#/keep": renderKeptTraces,
  "#/services": renderServices,
  "#/late": renderLateSpans,
  "#/cardinality": renderCardinality,
}));

/**
 * The scroll position at which each history entry was left. The browser would restore it before the view has loaded.
 * @type {Map<number, number>}
 */
const scrollPositions = new Map();
let entryKey = 0;

async function showView() {
  scrollPositions.set(entryKey, scrollY);
  const key = (entryKey = getHistoryValue("key", Math.random()));
  setHistoryValue("key", key);
  cancelViewRequests();
  const path = location.hash.split("?")[0] || "#/";
  const query = Object.fromEntries(new URLSearchParams(location.hash.slice(path.length)));
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === path ? "page" : null;
  }
  const render = views.get(path) ?? renderOverview;
  document.querySelector("main")?.replaceChildren(
    renderAsynchronously(async () => createElement("div.stack", await render(query))));
  await waitUntilLoaded();
  if (key !== entryKey) return;
  const position = scrollPositions.get(key);
  if (position === undefined) document.querySelector(".selected")?.scrollIntoView({ block: "center" });
  else if (scrollY === 0) scrollTo(0, position);
}

const searchForm = document.forms[0];
searchForm.addEventListener("submit", (event) => {
  event.preventDefault();
  const text = String(new FormData(searchForm).get("id")).trim();
  if (text.startsWith("{")) return navigateTo(formatRoute("search", { q: text }));
  const isShortFingerprint = /^[0-9a-f]{8,31}$/i.test(text);
  navigateTo(isShortFingerprint ? formatRoute("flow", { fingerprint: text }) : formatRoute("trace", { id: text }));
});
for (const link of document.querySelectorAll("a")) {
  link.addEventListener("click", () => link.hash === location.hash && navigateTo(link.hash));
}
history.scrollRestoration = "manual";
addEventListener("hashchange", showView);
showView();
document.querySelector("aside")?.append(createHealthReport());
