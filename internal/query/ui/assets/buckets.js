/** Chooses the buckets that views show by default. */

import { fetchJSON } from "./api.js";

/** @import {Bucket} from "./types.js" */

/** Returns the retained buckets in ascending order. The list is never empty, and its last bucket is open. */
export async function fetchBuckets() {
  return /** @type {{buckets: Bucket[]}} */ (await fetchJSON(["buckets"])).buckets;
}

/** Returns null if the read fails, so that a view can still show its form. */
export const tryFetchBuckets = () => fetchBuckets().catch((error) => {
  if (error.cause?.name === "AbortError") throw error; // The user has left the view.
  return null;
});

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
 * Returns the start of the last hour. Every flow of the first bucket with flows is new, so the result is after
 * that bucket once it has ended.
 * @param {Bucket[]} buckets
 */
export function findRecentStart(buckets) {
  const open = buckets[buckets.length - 1];
  const first = buckets.find((bucket) => bucket.flow_count + bucket.incomplete_count > 0) ?? open;
  if (first === open) return open.start;
  return new Date(Math.max(Date.parse(first.end), Date.parse(open.start) - 3_600_000)).toISOString();
}
