/** Lists that are too long to render at once. The history entry keeps the rendered part under the list's name. */

import { createButton, createElement } from "./dom.js";
import { formatCount } from "./format.js";
import { renderAsynchronously } from "./loading.js";
import { getHistoryValue, setHistoryValue } from "./routes.js";

/** @import {Child} from "./dom.js" */

/** @param {number} count */
const formatMoreLabel = (count) => `Show more (${formatCount(count)} left)`;

/**
 * Renders a list that the server orders. "Show more" doubles the limit and reads the list again from its start:
 * the order changes until a bucket is sealed, so reading from an offset would skip rows.
 * @param {string} name @param {number} firstLimit
 * @param {(limit: number, createMoreButton: (remainingCount: number) => Child) => Promise<HTMLElement>} render
 * @param {number} [refreshSeconds]
 */
export const renderGrowingList = (name, firstLimit, render, refreshSeconds) => renderAsynchronously((update) => {
  const limit = getHistoryValue(name, firstLimit);
  return render(limit, (remainingCount) => remainingCount > 0 && createButton(formatMoreLabel(remainingCount), () => {
    setHistoryValue(name, 2 * limit);
    update();
  }));
}, refreshSeconds);

/**
 * Renders a range of items that buttons extend by pageSize. revealItem moves the range if it lacks index.
 * @template Item
 * @param {string} name @param {Item[]} items @param {number} pageSize @param {(item: Item) => HTMLElement} render
 */
export function createIncrementalList(name, items, pageSize, render) {
  const list = createElement("div");
  const earlierButton = createButton("", () => showRange(start - pageSize, end));
  const laterButton = createButton("", () => showRange(start, end + pageSize));
  let [start, end] = [0, 0];
  /** @param {number} from @param {number} to */
  function showRange(from, to) {
    [from, to] = [Math.max(from, 0), Math.min(to, items.length)];
    if (from > start || to < end || start === end) {
      list.replaceChildren();
      start = end = from;
    }
    list.prepend(...items.slice(from, start).map(render));
    for (const item of items.slice(end, to)) list.append(render(item));
    [start, end] = [from, to];
    Object.assign(earlierButton, { textContent: `Show earlier (${formatCount(start)} left)`, hidden: start === 0 });
    Object.assign(laterButton, { textContent: formatMoreLabel(items.length - end), hidden: end === items.length });
    if (items.length > pageSize) setHistoryValue(name, [start, end]);
  }
  /** @param {number} index */
  function revealItem(index) {
    if (index < start || index >= end) {
      start = end = 0;
      showRange(index - (pageSize >> 2), index + pageSize - (pageSize >> 2));
    }
    return list.children[index - start];
  }
  const [savedStart, savedEnd] = getHistoryValue(name, [0, pageSize]);
  showRange(savedStart, savedEnd);
  return { element: createElement("div", earlierButton, list, laterButton), revealItem };
}
