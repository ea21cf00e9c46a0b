/** The routes of views, and the state that the browser's history keeps with each. */

/** @typedef {Record<string, string | number | undefined>} Query */

/** Omits the parameters that are empty or zero. @param {Query} query */
export function formatQuery(query) {
  const entries = Object.entries(query).filter(([, value]) => value).map(([name, value]) => [name, String(value)]);
  return entries.length > 0 ? `?${new URLSearchParams(entries)}` : "";
}

/** @param {string} view @param {Query} [query] */
export const formatRoute = (view, query = {}) => `#/${view}${formatQuery(query)}`;

/** Shows route, and reads its data again if it is the current one. @param {string} route */
export function navigateTo(route) {
  if (route === location.hash) dispatchEvent(new HashChangeEvent("hashchange"));
  else location.hash = route;
}

/**
 * Adds a parameter that view has resolved by default to its URL, so that Back and a shared link show the same data.
 * @param {string} view @param {Query} query The view's parameters with that one.
 */
export function completeRoute(view, query) {
  const isCurrent = location.hash.split("?")[0] === formatRoute(view);
  if (isCurrent) history.replaceState(history.state, "", formatRoute(view, query));
}

/** @template Value @param {string} name @param {Value} fallback @returns {Value} */
export const getHistoryValue = (name, fallback) => history.state?.[name] ?? fallback;

/** Keeps value with the current history entry, so that Back restores it. @param {string} name @param {unknown} value */
export const setHistoryValue = (name, value) => history.replaceState({ ...history.state, [name]: value }, "");
