// Modal forms and their controls.

import { generateId, requestJson } from "./api.js";
import { createButton, createElement, createParagraph, formatError } from "./dom.js";

/** @typedef {{value: string, label: string}} Choice */

export const MAX_CHOICE_COUNT = 200;
/** After these errors, this attempt or an earlier one may have been committed. */
const UNKNOWN_OUTCOME_CODES = ["unreachable", "shutting_down", "storage_failed", "internal"];

/**
 * Opens a modal form. It closes when `submit` resolves to nothing. If `submit` throws or returns a message,
 * the form stays open with its input and shows the message.
 * @param {string} title
 * @param {string} submitLabel
 * @param {(Node | string)[]} controls
 * @param {() => Promise<string | undefined | void>} submit
 */
export function openForm(title, submitLabel, controls, submit) {
  const message = createElement("p", { role: "alert" });
  const submitButton = createElement("button", { className: "primary" }, submitLabel);
  const closeButton = createButton("Close", () => dialog.close());
  const toolbar = createElement("div", { className: "toolbar" }, closeButton, submitButton);
  const form = createElement("form", {}, createElement("h2", {}, title), ...controls, message, toolbar);
  const dialog = createElement("dialog", { ariaLabel: title, onclose: () => dialog.remove() }, form);
  form.onsubmit = async (event) => {
    event.preventDefault();
    Object.assign(submitButton, { disabled: true, textContent: `${submitLabel}…` });
    message.textContent = "";
    try {
      const result = await submit();
      if (result) Object.assign(message, { className: "title", textContent: result });
      else dialog.close();
    } catch (error) {
      Object.assign(message, { className: "error", textContent: formatError(error) });
    }
    message.scrollIntoView({ block: "center" });
    Object.assign(submitButton, { disabled: false, textContent: submitLabel });
    dispatchEvent(new Event("formsubmitted"));
  };
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * Opens a form that commits one transaction. Every attempt has the same `request_id`, so a retry after a
 * lost response cannot apply twice.
 * @param {string} title
 * @param {string} submitLabel
 * @param {(Node | string)[]} controls
 * @param {() => import("./api.js").Operation[]} buildOperations
 */
export function openTransactionForm(title, submitLabel, controls, buildOperations) {
  const requestId = generateId();
  /** @type {string | null} The operations of an attempt whose outcome is unknown. */
  let unconfirmed = null;
  return openForm(title, submitLabel, controls, async () => {
    const ops = buildOperations();
    if (ops.length === 0) return;
    if (unconfirmed !== null && unconfirmed !== JSON.stringify(ops)) {
      throw new Error("The previous attempt may have been saved. Close this form and check the board.");
    }
    await requestJson("POST", "v1/transactions", { ops, request_id: requestId }).catch((error) => {
      unconfirmed = UNKNOWN_OUTCOME_CODES.includes(error.code) ? JSON.stringify(ops) : null;
      throw error;
    });
  });
}

/** @param {string} label @param {Partial<HTMLInputElement>} properties */
export function createField(label, properties = {}) {
  const input = createElement("input", { required: true, autocomplete: "off", ...properties });
  return { input, element: createElement("label", {}, label, input) };
}

/** @param {string} label @param {number} value @param {number} minimum */
export function createIntegerField(label, value, minimum) {
  const max = String(Number.MAX_SAFE_INTEGER);
  return createField(label, { type: "number", step: "1", min: String(minimum), max, value: String(value) });
}

/** @param {HTMLElement} left @param {HTMLElement} right */
export function createPair(left, right) {
  return createElement("div", { className: "pair" }, left, right);
}

/**
 * Creates a select with a search box. `findChoices` supplies the choices that match the search text.
 * @param {string} label
 * @param {(search: string) => Choice[] | Promise<Choice[]>} findChoices
 * @param {string} [emptyLabel] The label of the empty choice. Without it, a choice is required.
 */
export function createPicker(label, findChoices, emptyLabel) {
  const select = createElement("select", { ariaLabel: label, required: emptyLabel === undefined });
  const search = createElement("input", { type: "search", placeholder: "Search", ariaLabel: `Search: ${label}` });
  const error = createParagraph("", "error");
  let latestRequest = 0;
  const reloadChoices = async () => {
    const request = ++latestRequest;
    const choices = await Promise.resolve(findChoices(search.value)).catch((failure) => formatError(failure));
    if (request !== latestRequest) return;
    error.textContent = typeof choices === "string" ? choices : "";
    const matches = typeof choices === "string" ? [] : choices;
    const options = matches.slice(0, MAX_CHOICE_COUNT).map((choice) => new Option(choice.label, choice.value));
    select.replaceChildren(new Option(emptyLabel ?? (options.length ? "Choose" : "No match"), ""), ...options);
    if (matches.length > MAX_CHOICE_COUNT) select.add(Object.assign(new Option("Search for more"), { disabled: true }));
    if (matches.length === 1 && (search.value || select.required)) select.selectedIndex = 1;
    select.dispatchEvent(new Event("change"));
  };
  search.oninput = reloadChoices;
  search.onkeydown = (event) => event.key !== "Enter"; // Enter in a search box must not submit the form.
  reloadChoices();
  const pair = createPair(createElement("label", {}, label, select), search);
  return { select, reloadChoices, element: createElement("div", {}, pair, error) };
}
