/** Calls the API. */

import { formatQuery } from "./routes.js";

/** @import {Query} from "./routes.js" */
/** @import {Status} from "./types.js" */

/** A node that has just lost its leader or its quorum needs up to 14 s for its status. */
export const statusTimeoutSeconds = 16;

let viewController = new AbortController();

/** Cancels the requests of the view that is being left, which would occupy the node and the connections. */
export function cancelViewRequests() {
  viewController.abort();
  viewController = new AbortController();
}

/** @param {string[]} segments The path below api/. @param {Query} [query] */
const formatURL = (segments, query = {}) => `api/${segments.map(encodeURIComponent).join("/")}${formatQuery(query)}`;

/** @param {string[]} segments The path below api/v1/. @param {Query} [query] */
export const formatAPIURL = (segments, query) => formatURL(["v1", ...segments], query);

/** @param {string} url @param {AbortSignal} [signal] @param {RequestInit} [options] */
export async function fetchResponse(url, signal = viewController.signal, options = {}) {
  // With its cache, Chromium holds a request back until an earlier one for the same URL has been answered.
  const response = await fetch(url, { ...options, signal, cache: "no-store" }).catch((cause) => {
    throw new Error("This node does not answer.", { cause });
  });
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  throw new Error(body.error ?? `The API returned HTTP status ${response.status}.`);
}

/** @template Result @param {string[]} segments @param {Query} [query] @returns {Promise<Result>} */
export async function fetchJSON(segments, query) {
  return (await fetchResponse(formatAPIURL(segments, query))).json();
}

/**
 * Leaving the view does not cancel a change.
 * @template Result @param {string} method @param {string[]} segments @param {Query} [query] @param {object} [body]
 * @returns {Promise<Result>}
 */
export async function sendChange(method, segments, query, body) {
  const options = { method, body: JSON.stringify(body), headers: { "Content-Type": "application/json" } };
  return (await fetchResponse(formatAPIURL(segments, query), new AbortController().signal, options)).json();
}

/** @returns {Promise<Status>} */
export async function fetchStatus() {
  return (await fetchResponse(formatAPIURL(["status"]), AbortSignal.timeout(statusTimeoutSeconds * 1000))).json();
}

/** Returns the services of the last 24 hours. @returns {Promise<string[]>} */
export async function fetchServiceNames() {
  return (await (await fetchResponse(formatURL(["services"]))).json()).data;
}
