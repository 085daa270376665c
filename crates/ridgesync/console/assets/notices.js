// Results and progress, shown below the header in every view.

import { createButton, createElement, createParagraph, getElement } from "./dom.js";

/** @typedef {"write" | "sync" | "board"} Topic */

/**
 * Shows `text` in place of the previous notice of `topic`, until the user dismisses it.
 * @param {Topic} topic
 * @param {string} text
 * @param {"success" | "warning" | "failure" | "progress"} severity With `progress`, it cannot be dismissed.
 * @param {HTMLElement[]} controls
 * @returns {HTMLElement} The element that holds `text`.
 */
export function showNotice(topic, text, severity, ...controls) {
  const paragraph = createParagraph(text);
  const notice = createElement("div", { className: `notice ${severity}` }, paragraph, ...controls);
  if (severity !== "progress") notice.append(createButton("Dismiss", () => notice.remove()));
  getElement(`${topic}-notice`).replaceChildren(notice);
  return paragraph;
}

/** Adds `control` to the current notice of `topic`. @param {Topic} topic @param {HTMLElement} control */
export function addNoticeControl(topic, control) {
  getElement(`${topic}-notice`).querySelector("p")?.after(control);
}
