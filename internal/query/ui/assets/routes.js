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

/** @template Value @param {string} name @param {Value} fallback @returns {Value} */
export const getHistoryValue = (name, fallback) => history.state?.[name] ?? fallback;

/** Keeps value with the current history entry, so that Back restores it. @param {string} name @param {unknown} value */
export const setHistoryValue = (name, value) => history.replaceState({ ...history.state, [name]: value }, "");
