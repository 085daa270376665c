// Modal forms.

import { hasErrorCode } from "./api.js";
import { createButton, createElement, createParagraph, createToolbar, formatError } from "./dom.js";
import { showNotice } from "./notices.js";
import { computeFingerprint, describeOutcome, listUnresolvedWrites, sendWrite } from "./writes.js";

/** @import {Operation, Value} from "./api.js" */
/** @import {Outcome, RetryBuilder, Write, WriteSummary} from "./writes.js" */
/** @typedef {{board: string, item: string, fields: Record<string, Value | null>}} Precondition */

/** @type {Record<string, string>} Replaces the API's messages, which name boards and items by id. */
const ERROR_TEXTS = {
  item_not_found: "The item has been moved or deleted since this form opened.",
  precondition_failed: "The item has changed since this form opened. Close the form and check it.",
  board_not_replicated: "This device no longer stores the board.",
  board_joining: "The board's data has not arrived on this device.",
  board_closed: "The board has been closed.",
};

/** A form ignores taps for this long after it opens or shows an outcome, since its user has not yet seen either. */
const DOUBLE_TAP_INTERVAL_MS = 500;

/** @type {ReturnType<typeof setTimeout> | undefined} */
let pageDebounceTimer;

/** Makes the page ignore the second tap of a double tap that closed a form, which would hit what the form covered. */
function debouncePage() {
  clearTimeout(pageDebounceTimer);
  document.body.classList.add("form-closed");
  pageDebounceTimer = setTimeout(() => document.body.classList.remove("form-closed"), DOUBLE_TAP_INTERVAL_MS);
}

/** A modal form. Its controls are disabled while it waits for the node, so what it shows is what it sent. */
export class Form {
  #fieldset;
  #message = createElement("p", { role: "alert" });
  #submitButton;
  #dialog;
  #hasInput = false;
  #isWriteForm = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} Set while the form ignores input that follows an outcome. */
  #debounceTimer;
  /** @type {(WriteSummary & Outcome)[]} The writes whose outcomes the message has shown since the last submission. */
  #reportedWrites = [];

  /**
   * Opens the form. It closes when `submit` resolves. If `submit` throws, it keeps its input and shows the error.
   * @param {string} title
   * @param {(Node | string)[]} controls
   * @param {string} [submitLabel] Without it, the form only shows `controls`.
   * @param {(form: Form) => unknown} [submit]
   */
  constructor(title, controls, submitLabel, submit) {
    this.#fieldset = createElement("fieldset", {}, ...controls);
    this.#submitButton = createElement("button", { className: "primary", hidden: !submit }, submitLabel ?? "");
    const closeButton = createButton("Close", () => this.close());
    const toolbar = createToolbar(closeButton, this.#submitButton);
    const footer = createElement("footer", {}, this.#message, toolbar);
    const form = createElement("form", {}, createElement("h2", {}, title), this.#fieldset, footer);
    form.oninput = () => {
      this.#hasInput = Boolean(submit);
      this.#endDebounce();
    };
    form.className = "opening";
    setTimeout(() => form.classList.remove("opening"), DOUBLE_TAP_INTERVAL_MS);
    form.onkeydown = (event) => !(event.key === "Enter" && event.repeat);
    form.onsubmit = (event) => {
      event.preventDefault();
      if (submit && (this.#hasInput || !form.classList.contains("opening"))) this.runAction(submit);
    };
    this.#dialog = createElement("dialog", { ariaLabel: title, onclose: () => this.#dialog.remove() }, form);
    // A browser lets a page cancel only the first of two close requests, but every Escape key press.
    // The dialog gets no key event while its focused control is disabled.
    const protectFromEscape = (/** @type {KeyboardEvent} */ event) => {
      if (event.key === "Escape" && this.#dialog.matches("dialog:last-of-type")) this.#protectInput(event);
    };
    addEventListener("keydown", protectFromEscape);
    this.#dialog.addEventListener("close", () => removeEventListener("keydown", protectFromEscape));
    this.#dialog.oncancel = (event) => this.#protectInput(event);
    this.#dialog.onpointerdown = () => void (this.#debounceTimer && this.#debounceInput());
    document.body.append(this.#dialog);
    this.#dialog.showModal();
  }

  close() {
    if (this.#dialog.open) debouncePage();
    this.#dialog.close();
  }

  /** Returns a signal that aborts when the form closes. */
  createCloseSignal() {
    const controller = new AbortController();
    this.#dialog.addEventListener("close", () => controller.abort());
    return controller.signal;
  }

  /** Hides this form, with its input, until `other` closes. Without input, it closes. @param {Form} other */
  hideBehind(other) {
    if (!this.#hasInput) return this.close();
    this.#dialog.hidden = true;
    other.#dialog.addEventListener("close", () => {
      this.#dialog.hidden = false;
      this.#dialog.focus();
    });
  }

  /** @param {string} text @param {"warning" | "failure"} severity */
  showMessage(text, severity) {
    Object.assign(this.#message, { className: `message ${severity}`, textContent: text, scrollTop: 0 });
  }

  /** Runs `action` like a submission. If the user has closed the form, an error becomes a notice. @param {(form: Form) => unknown} action */
  async runAction(action) {
    if (this.#fieldset.disabled) return;
    if (this.#debounceTimer) return this.#debounceInput();
    if (this.#isWriteForm && listUnresolvedWrites().length > 0) return this.waitForEarlierWrites();
    this.#setDisabled(true);
    this.#message.textContent = "";
    this.#reportedWrites = [];
    try {
      await action(this);
      const wasOpen = this.#dialog.open;
      this.close();
      // The focus returns to the button that opened the form, where a further Enter would open it again.
      if (wasOpen && document.activeElement instanceof HTMLElement) document.activeElement.blur();
    } catch (error) {
      const text = Object.entries(ERROR_TEXTS).find(([code]) => hasErrorCode(error, code))?.[1] ?? formatError(error);
      if (this.#dialog.open) this.showMessage(text, "failure");
      else showNotice("write", `${this.#dialog.ariaLabel} failed. ${text}`, "failure");
    }
    this.#setDisabled(false);
    dispatchEvent(new Event("formsubmitted"));
  }

  /** Returns the id in the response. @param {Write} write @param {RetryBuilder} [buildRetry] */
  async sendWrite(write, buildRetry) {
    const warning = "The node does not respond, so this may have been saved. Finding out…";
    try {
      return await sendWrite(write, () => this.showMessage(warning, "warning"), buildRetry);
    } catch (error) {
      const fingerprint = computeFingerprint(write);
      this.#reportedWrites = [{ description: write.description, fingerprint, outcome: "cancelled" }];
      throw error;
    }
  }

  /** @param {Parameters<typeof buildTransaction>} parameters */
  commit(...parameters) {
    return this.sendWrite(buildTransaction(...parameters));
  }

  /** Makes the form wait for each unresolved write, also one that another tab starts later. */
  followEarlierWrites() {
    this.#isWriteForm = true;
    const controller = new AbortController();
    this.#dialog.addEventListener("close", () => controller.abort());
    addEventListener("writeunresolved", () => this.waitForEarlierWrites(), { signal: controller.signal });
    const showRepetition = (/** @type {WriteSummary} */ { fingerprint }) => {
      const repeated = this.#reportedWrites.filter((write) => write.fingerprint === fingerprint);
      for (const write of repeated) write.outcome = "committed";
      if (repeated.length === 0 || this.#fieldset.disabled) return;
      this.#showReportedWrites();
      this.#debounceInput();
    };
    addEventListener("writerepeated", (event) => showRepetition(/** @type {CustomEvent} */ (event).detail), {
      signal: controller.signal,
    });
    this.waitForEarlierWrites();
  }

  /** Disables the form until it can say what became of earlier writes, which the user may be about to repeat. */
  async waitForEarlierWrites() {
    const writes = this.#fieldset.disabled ? [] : listUnresolvedWrites();
    if (writes.length === 0) return;
    const descriptions = writes.map(({ description }) => description).join("; ");
    this.showMessage(`An earlier change may have been saved: ${descriptions}. Finding out…`, "warning");
    this.#setDisabled(true);
    const results = writes.map(async (write) => ({
      ...write,
      ...(await write.outcome.catch(() => /** @type {Outcome} */ ({ outcome: "cancelled" }))),
    }));
    this.#reportedWrites = await Promise.all(results);
    this.#showReportedWrites();
    this.#setDisabled(false);
  }

  #showReportedWrites() {
    const texts = this.#reportedWrites.map((write) => describeOutcome(write.description, write));
    this.showMessage(`Earlier change. ${texts.join(" ")}`, "warning");
  }

  /** @param {boolean} isDisabled */
  #setDisabled(isDisabled) {
    this.#fieldset.disabled = isDisabled;
    this.#submitButton.disabled = isDisabled;
    if (!isDisabled) this.#debounceInput();
  }

  /** Ignores taps and submissions until they pause, since the next submission confirms the message that just appeared. */
  #debounceInput() {
    clearTimeout(this.#debounceTimer);
    this.#dialog.classList.add("debouncing");
    this.#debounceTimer = setTimeout(() => this.#endDebounce(), DOUBLE_TAP_INTERVAL_MS);
  }

  #endDebounce() {
    clearTimeout(this.#debounceTimer);
    this.#debounceTimer = undefined;
    this.#dialog.classList.remove("debouncing");
  }

  /** @param {Event} closeRequest */
  #protectInput(closeRequest) {
    if (!this.#hasInput) return;
    closeRequest.preventDefault();
    // A form that waits for the node keeps its message.
    if (!this.#fieldset.disabled) this.showMessage("Discard what you typed? Close discards it.", "warning");
  }
}

/**
 * @param {string} description
 * @param {Operation[]} ops
 * @param {string[]} tags For each of `ops`, the identity or version that its item must have.
 * @param {Precondition[]} preconditions
 * @returns {Write}
 */
export function buildTransaction(description, ops, tags = [], preconditions = []) {
  const path = tags.length ? `v1/transactions?if_match=${tags.join()}` : "v1/transactions";
  return { method: "POST", path, body: { ops, preconditions }, description };
}

/**
 * Opens a form whose `submit` calls `Form.sendWrite` or `Form.commit`.
 * @param {string} title @param {(Node | string)[]} controls @param {string} submitLabel @param {(form: Form) => unknown} submit
 */
export function openWriteForm(title, controls, submitLabel, submit) {
  const form = new Form(title, controls, submitLabel, submit);
  form.followEarlierWrites();
  return form;
}

/** Returns an element that shows what `load` returns, or its error. @param {() => Promise<(Node | string)[]>} load */
export function createLoadingElement(load) {
  const element = createElement("div", { className: "fields" }, createParagraph("Loading…"));
  load()
    .catch((error) => [createParagraph(formatError(error), "message failure")])
    .then((children) => element.replaceChildren(...children));
  return element;
}
