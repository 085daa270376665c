// DOM construction. Strings always become text nodes, never markup.

/** How long a browser has to start a download. */
const DOWNLOAD_TIMEOUT_MS = 60_000;

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<NoInfer<HTMLElementTagNameMap[Tag]>>} properties
 * @param {(Node | string)[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`index.html has no element with id "${id}"`);
  return element;
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/** @param {string} label @param {() => unknown} onclick @param {Partial<HTMLButtonElement>} properties */
export function createButton(label, onclick, properties = {}) {
  return createElement("button", { type: "button", onclick, ...properties }, label);
}

/** @param {string} text @param {string} className */
export function createParagraph(text, className = "") {
  return createElement("p", { className }, text);
}

/** @param {string} title @param {(HTMLElement | string)[]} details Each string becomes a paragraph. @param {(Node | string)[]} controls */
export function createRow(title, details, ...controls) {
  const lines = details.map((detail) => (typeof detail === "string" ? createParagraph(detail) : detail));
  const text = createElement("div", {}, createParagraph(title, "title"), ...lines);
  return createElement("div", { className: "row" }, text, ...controls);
}

/** @param {(Node | string)[]} controls */
export function createToolbar(...controls) {
  return createElement("div", { className: "toolbar" }, ...controls);
}

/**
 * Returns the controls that turn the pages of a list, or none if it has one page.
 * @param {number} pageIndex @param {number} pageCount @param {(pageIndex: number) => void} showPage
 */
export function createPager(pageIndex, pageCount, showPage) {
  if (pageCount <= 1) return [];
  const previous = createButton("Previous", () => showPage(pageIndex - 1), { disabled: pageIndex === 0 });
  const next = createButton("Next", () => showPage(pageIndex + 1), { disabled: pageIndex + 1 >= pageCount });
  const label = `Page ${pageIndex + 1} of ${pageCount.toLocaleString("en")}`;
  return [createElement("div", { className: "toolbar pager" }, previous, label, next)];
}

/**
 * Replaces the children of `container`, but keeps each one whose `data-key` and content are unchanged, so
 * that a live update neither cancels a tap nor moves the focus.
 * @param {HTMLElement} container
 * @param {HTMLElement[]} children
 */
export function updateChildren(container, children) {
  const previous = new Map([...container.children].map((child) => [child.outerHTML, child]));
  const merged = children.map((child) => {
    const unchanged = previous.get(child.outerHTML);
    previous.delete(child.outerHTML);
    return unchanged ?? child;
  });
  for (const child of [...container.children]) if (!merged.includes(child)) child.remove();
  merged.forEach((child, index) => {
    if (container.children[index] !== child) container.insertBefore(child, container.children[index] ?? null);
  });
}

/**
 * Sets the identity that `updateChildren` compares. It must cover the values that event handlers capture.
 * @param {string} key
 * @param {HTMLElement} element
 */
export function setKey(key, element) {
  element.dataset.key = key;
  return element;
}

/** Gives `content` to the browser as a download. @param {Blob} content @param {string} name */
export function saveFile(content, name) {
  const href = URL.createObjectURL(content);
  createElement("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_TIMEOUT_MS);
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
