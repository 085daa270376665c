// Results and progress, shown below the header in every view.

import { createButton, createElement, createParagraph, getElement } from "./dom.js";

/** @typedef {"write" | "sync" | "board"} Topic */
/** @typedef {"success" | "warning" | "failure" | "progress"} Severity */

/**
 * Shows `text` in place of the previous notice of `topic`, until the user dismisses it.
 * @param {Topic} topic
 * @param {string} text
 * @param {Severity} severity With `progress`, it cannot be dismissed.
 * @param {HTMLElement[]} controls
 * @returns {HTMLElement} The element that holds `text`.
 */
export function showNotice(topic, text, severity, ...controls) {
  const notice = createNotice(text, severity, ...controls);
  getElement(`${topic}-notice`).replaceChildren(notice);
  return /** @type {HTMLElement} */ (notice.firstChild);
}

/** Shows `text` below the other notices of `topic`, and returns its notice. @param {Topic} topic @param {string} text @param {Severity} severity */
export function addNotice(topic, text, severity) {
  return getElement(`${topic}-notice`).appendChild(createNotice(text, severity));
}

/** @param {Topic} topic */
export function clearNotices(topic) {
  getElement(`${topic}-notice`).replaceChildren();
}

/** Adds `control` to the current notice of `topic`. @param {Topic} topic @param {HTMLElement} control */
export function addNoticeControl(topic, control) {
  getElement(`${topic}-notice`).querySelector("p")?.after(control);
}

/** @param {string} text @param {Severity} severity @param {HTMLElement[]} controls */
function createNotice(text, severity, ...controls) {
  const notice = createElement("div", { className: `notice ${severity}` }, createParagraph(text), ...controls);
  if (severity !== "progress") notice.append(createButton("Dismiss", () => notice.remove()));
  return notice;
}
