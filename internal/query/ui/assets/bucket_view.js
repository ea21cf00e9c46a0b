/** The frame of the views that show one bucket. */

import { fetchBuckets, findDefaultBucket, tryFetchBuckets } from "./buckets.js";
import { createElement } from "./dom.js";
import { createBucketField, createFilterForm } from "./filters.js";
import { completeRoute, formatRoute } from "./routes.js";

/** @import {Field} from "./filters.js" */
/** @import {Bucket} from "./types.js" */

/**
 * Returns the heading and the form of view, even if the buckets cannot be read. getBucket then reads them again, so
 * that the error appears below the form.
 * @param {string} view @param {string} title @param {Record<string, string>} query @param {Field[]} fields
 */
export async function createBucketFrame(view, title, query, fields) {
  const buckets = await tryFetchBuckets();
  const start = query.bucket ?? (buckets ? findDefaultBucket(buckets).start : "");
  if (start) completeRoute(view, { ...query, bucket: start });
  /** @returns {Promise<Partial<Bucket> & {start: string}>} */
  async function getBucket() {
    const retained = buckets ?? await fetchBuckets();
    if (start) return retained.find((bucket) => bucket.start === start) ?? { start };
    const bucket = findDefaultBucket(retained);
    location.replace(formatRoute(view, { ...query, bucket: bucket.start }));
    return bucket;
  }
  const form = createFilterForm(view, { ...query, bucket: start }, [createBucketField(buckets ?? []), ...fields]);
  return { elements: [createElement("h1", title), form], getBucket };
}
