/** A form whose fields are the query parameters of a view. */

import { formatRoute } from "./api.js";
import { createElement, setAttributes } from "./dom.js";
import { formatTime } from "./format.js";

/** @import {Bucket} from "./types.js" */
/**
 * @typedef {object} Field
 * @property {string} name
 * @property {string} label
 * @property {"number" | "datetime-local"} [type]
 * @property {[value: string, text: string][]} [options] Makes the field a menu.
 */

/** @param {Field} field @param {string} value */
function createControl({ name, type, options }, value) {
  if (options) {
    const items = options.map(([option, text]) => new Option(text, option, false, option === value));
    return setAttributes(createElement("select", items), { name });
  }
  const text = type === "datetime-local" ? value.slice(0, 19) : value;
  return setAttributes(createElement("input"), { name, type: type ?? "text", step: "1", value: text });
}

/** @param {string} view @param {Record<string, string>} query @param {Field[]} fields */
export function createFilterForm(view, query, fields) {
  const form = /** @type {HTMLFormElement} */ (createElement("form.filters",
    fields.map((field) => createElement("label",
      createElement("span.muted.small", field.label), createControl(field, query[field.name] ?? ""))),
    createElement("button", "Apply")));
  form.addEventListener("change", (event) => event.target instanceof HTMLSelectElement && form.requestSubmit());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const values = new FormData(form);
    location.hash = formatRoute(view, Object.fromEntries(fields.map(({ name, type }) => {
      const value = String(values.get(name));
      return [name, value && type === "datetime-local" ? new Date(`${value}Z`).toISOString() : value];
    })));
  });
  return form;
}

/** @param {Bucket[]} buckets @returns {Field} */
export const createBucketField = (buckets) => ({
  name: "bucket",
  label: "Bucket (UTC)",
  options: buckets.toReversed().map((bucket) => [bucket.start, `${formatTime(bucket.start).slice(5)} ${bucket.state}`]),
});
