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

/** @param {HTMLElement} element @param {Record<string, string>} attributes */
export function setAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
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

/**
 * Returns a container that shows the result of render, or its error, once it is ready.
 * @param {() => Promise<HTMLElement>} render
 * @param {number} [refreshSeconds] If set, render is repeated while the container is visible.
 */
export function renderAsynchronously(render, refreshSeconds) {
  const container = createElement("div.loading");
  const updateContent = async () => {
    const content = await render().catch((error) =>
      setAttributes(createElement("p.bad", error.message), { role: "alert" }));
    container.classList.remove("loading");
    if (!content.isEqualNode(container.firstChild)) container.replaceChildren(content);
  };
  const scheduleRefresh = () => refreshSeconds && setTimeout(async () => {
    if (!container.isConnected) return;
    if (!document.hidden) await updateContent();
    scheduleRefresh();
  }, refreshSeconds * 1000);
  updateContent().then(scheduleRefresh);
  return container;
}
