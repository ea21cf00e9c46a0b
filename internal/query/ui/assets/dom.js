/** Builds the document. Strings become text nodes, so span content is never parsed as HTML. */

/** @typedef {Node | string | false | null | undefined} Child */

/**
 * @param {string} selector A tag name with optional classes, such as "div.card.small".
 * @param {(Child | Child[])[]} children
 */
export function createElement(selector, ...children) {
  const [tagName, ...classNames] = selector.split(".");
  const element = document.createElement(tagName);
  element.classList.add(...classNames.filter(Boolean));
  for (const child of children.flat()) {
    if (child) element.append(child);
  }
  return element;
}

/** @template {Element} Target @param {Target} element @param {Record<string, string | number>} attributes */
export function setAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  return element;
}

/** @param {HTMLElement} element @param {Partial<CSSStyleDeclaration>} style */
export function setStyle(element, style) {
  Object.assign(element.style, style);
  return element;
}

/** @param {string} href A result of formatRoute or formatAPIURL. @param {Child[]} children */
export function createLink(href, ...children) {
  return setAttributes(createElement("a", children), { href });
}

/** A list of names as Go prints it, such as ["node-1" "node-2"]. */
const listPattern = /\["([^"\\]*(?:" "[^"\\]*)*)"\]/g;

/**
 * Returns a message of the API, which is written for a terminal: backticks enclose commands, and brackets lists.
 * @param {string} text @returns {Child[]}
 */
export const renderMessage = (text) => text.split(/`([^`]*)`/).map((part, index) => (index % 2 === 1
  ? createElement("code", part)
  : part.replace(listPattern, (_, names) => names.replaceAll('" "', ", "))));

/** @param {string} text @param {() => void} handleClick */
export function createButton(text, handleClick) {
  const button = /** @type {HTMLButtonElement} */ (createElement("button.secondary", text));
  button.type = "button";
  button.addEventListener("click", handleClick);
  return button;
}
