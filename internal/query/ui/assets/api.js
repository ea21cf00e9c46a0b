/** Builds the URLs of views and of the API, and reads the API. */

/** @import {Bucket} from "./types.js" */
/** @typedef {Record<string, string | number | undefined>} Query */

/** Omits the parameters that are empty or zero. @param {Query} query */
function formatQuery(query) {
  const entries = Object.entries(query).filter(([, value]) => value).map(([name, value]) => [name, String(value)]);
  return entries.length > 0 ? `?${new URLSearchParams(entries)}` : "";
}

/** @param {string} view @param {Query} [query] */
export function formatRoute(view, query = {}) {
  return `#/${view}${formatQuery(query)}`;
}

/** @param {string[]} segments @param {Query} [query] */
export function formatAPIURL(segments, query = {}) {
  return `api/v1/${segments.map(encodeURIComponent).join("/")}${formatQuery(query)}`;
}

/** @param {string[]} segments @param {Query} [query] */
export async function fetchResponse(segments, query) {
  const response = await fetch(formatAPIURL(segments, query));
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  throw new Error(body.error ?? `The API returned HTTP status ${response.status}.`);
}

/** @template Result @param {string[]} segments @param {Query} [query] @returns {Promise<Result>} */
export async function fetchJSON(segments, query) {
  return (await fetchResponse(segments, query)).json();
}

/** Returns the retained buckets in ascending order. The list is never empty. */
export async function fetchBuckets() {
  return /** @type {{buckets: Bucket[]}} */ (await fetchJSON(["buckets"])).buckets;
}

/**
 * Returns the newest bucket with records, a sealed one if that is less than a minute older.
 * @param {Bucket[]} buckets
 */
export function findDefaultBucket(buckets) {
  const filled = buckets.filter((bucket) => bucket.flow_count + bucket.incomplete_count > 0);
  const newest = filled.at(-1) ?? buckets[buckets.length - 1];
  const sealed = filled.findLast((bucket) => bucket.state === "sealed");
  return sealed && Date.parse(newest.start) - Date.parse(sealed.start) < 60_000 ? sealed : newest;
}

/**
 * Returns the start of the last hour, or the end of the first bucket with flows if that is later, since
 * every flow of that bucket is new.
 * @param {Bucket[]} buckets
 */
export function findRecentStart(buckets) {
  const last = buckets[buckets.length - 1];
  const first = buckets.find((bucket) => bucket.flow_count > 0) ?? last;
  return new Date(Math.max(Date.parse(first.end), Date.parse(last.start) - 3_600_000)).toISOString();
}
