/** A form whose fields are the query parameters of a view. */

import { createElement, setAttributes } from "./dom.js";
import { formatTime } from "./format.js";
import { formatRoute, navigateTo } from "./routes.js";

/** @import {Bucket} from "./types.js" */
/**
 * @typedef {object} Field
 * @property {string} name
 * @property {string} label
 * @property {boolean} [isWide]
 * @property {"number" | "datetime-local"} [type]
 * @property {[value: string, text: string][]} [options] Makes the field a menu.
 * @property {() => Promise<string[]>} [fetchSuggestions] Is called when the field first gains the focus.
 */

/** @param {HTMLElement} input @param {string} id @param {() => Promise<string[]>} fetchSuggestions */
function createSuggestionList(input, id, fetchSuggestions) {
  const list = setAttributes(createElement("datalist"), { id });
  setAttributes(input, { list: id, autocomplete: "off" }).addEventListener("focus", async () => {
    // The field works without suggestions, so their failure is not reported.
    for (const text of await fetchSuggestions().catch(() => [])) list.append(new Option("", text));
  }, { once: true });
  return list;
}

/** @param {Field} field @param {string} value */
function createControl({ name, type, options, fetchSuggestions }, value) {
  if (options) {
    const items = options.map(([option, text]) => new Option(text, option, false, option === value));
    if (value && !items.some((item) => item.selected)) items.unshift(new Option(value, value, false, true));
    return [setAttributes(createElement("select", items), { name })];
  }
  const text = type === "datetime-local" ? new Date(value).toJSON()?.slice(0, 19) ?? "" : value;
  const input = setAttributes(createElement("input"), { name, type: type ?? "text", step: "1", value: text });
  return [input, fetchSuggestions && createSuggestionList(input, `${name}-suggestions`, fetchSuggestions)];
}

/** @param {string} view @param {Record<string, string>} query @param {Field[]} fields */
export function createFilterForm(view, query, fields) {
  const form = /** @type {HTMLFormElement} */ (createElement("form.filters",
    fields.map((field) => createElement(field.isWide ? "label.wide" : "label",
      createElement("span.muted.small", field.label), createControl(field, query[field.name] ?? ""))),
    createElement("button", "Apply")));
  form.addEventListener("change", (event) => event.target instanceof HTMLSelectElement && form.requestSubmit());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const values = new FormData(form);
    navigateTo(formatRoute(view, Object.fromEntries(fields.map(({ name, type }) => {
      const value = String(values.get(name) ?? "");
      return [name, value && type === "datetime-local" ? new Date(`${value}Z`).toISOString() : value];
    }))));
  });
  return form;
}

/** @param {Bucket[]} buckets @returns {Field} */
export const createBucketField = (buckets) => ({
  name: "bucket",
  label: "Bucket (UTC)",
  options: buckets.toReversed().map((bucket) => [bucket.start, `${formatTime(bucket.start).slice(5)} ${bucket.state}`]),
});
