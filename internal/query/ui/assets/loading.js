/** Parts of a view that load, fail and refresh independently of each other. */

import { createButton, createElement, renderMessage, setAttributes } from "./dom.js";

/** @import {Child} from "./dom.js" */

/** Content is greyed out when its refresh has taken this long. */
const staleAfterMilliseconds = 2000;

/** @type {Set<Promise<unknown>>} */
const firstRenders = new Set();

/** @param {number} seconds */
export const waitSeconds = (seconds) => new Promise((resolve) => setTimeout(resolve, seconds * 1000));

/** Resolves when every part, including the nested ones, has rendered for the first time. */
export async function waitUntilLoaded() {
  while (firstRenders.size > 0) await Promise.all(firstRenders);
}

/**
 * Calls update every refreshSeconds while container is in the document and the page is visible.
 * @param {HTMLElement} container @param {number} refreshSeconds @param {() => Promise<void>} update
 */
export async function refreshPeriodically(container, refreshSeconds, update) {
  for (;;) {
    await waitSeconds(refreshSeconds);
    if (document.hidden) {
      container.classList.add("stale");
      await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    }
    if (!container.isConnected) return;
    const timer = setTimeout(() => container.classList.add("stale"), staleAfterMilliseconds);
    await update();
    clearTimeout(timer);
    container.classList.remove("stale");
  }
}

/**
 * Returns a container that shows the result of render, or its error, once it is ready.
 * @param {(update: () => Promise<void>) => Promise<Child>} render It may keep update, which repeats it.
 * @param {number} [refreshSeconds]
 */
export function renderAsynchronously(render, refreshSeconds) {
  const container = createElement("div.loading");
  /** @param {Error} error */
  const createError = (error) => createElement("p.notice.bad",
    setAttributes(createElement("span", renderMessage(error.message)), { role: "alert" }),
    createButton("Retry", updateContent));
  async function updateContent() {
    const content = createElement("div", await render(updateContent).catch(createError));
    container.classList.remove("loading");
    // Replacing equal content would discard the selection and the focus.
    if (!content.isEqualNode(container.firstChild)) container.replaceChildren(content);
  }
  const firstRender = updateContent().then(() => {
    firstRenders.delete(firstRender);
    if (refreshSeconds) refreshPeriodically(container, refreshSeconds, updateContent);
  });
  firstRenders.add(firstRender);
  return container;
}
