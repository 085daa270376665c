// The controls of forms.

import { createElement, createParagraph, formatError } from "./dom.js";
import { isolateText } from "./format.js";

/** @import {Value} from "./api.js" */
/** @typedef {{value: string, label: string}} Choice */

export const MAX_CHOICE_COUNT = 200;
const MAX_CHECKBOX_COUNT = 50;
const NUMBER_PATTERN = /^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;

/** @param {string} label @param {Partial<HTMLInputElement>} properties */
export function createField(label, properties = {}) {
  const input = createElement("input", { required: true, autocomplete: "off", dir: "auto", ...properties });
  return { input, element: createElement("label", {}, label, input) };
}

/** Creates a field that refuses blank text. @param {string} label @param {string} value */
export function createNameField(label, value = "") {
  return createField(label, { value, pattern: ".*[\\p{L}\\p{N}\\p{P}\\p{S}].*", title: "It must not be blank." });
}

/** @param {string} label @param {number} value @param {number} minimum */
export function createIntegerField(label, value, minimum) {
  const max = String(Number.MAX_SAFE_INTEGER);
  return createField(label, { type: "number", step: "1", min: String(minimum), max, value: String(value) });
}

/** @param {string} label @param {Choice[]} choices */
export function createSelect(label, choices) {
  const select = createElement("select", { ariaLabel: label }, ...choices.map(createOption));
  return { select, element: createElement("label", {}, label, select) };
}

/** @param {Choice} choice */
export function createOption({ label, value }) {
  return new Option(label, value);
}

/** @param {string} label @param {Partial<HTMLInputElement>} properties */
export function createCheckbox(label, properties = {}) {
  const input = createElement("input", { type: "checkbox", ...properties });
  return { input, element: createElement("label", { className: "checkbox" }, input, label) };
}

/** @param {HTMLElement} left @param {HTMLElement} right */
export function createPair(left, right) {
  return createElement("div", { className: "pair" }, left, right);
}

/**
 * Creates the editor of the field `name`. `getValue` returns a value of the type of `sample`, or `null` if the
 * editor is empty. If `sample` is `null`, the text decides the type.
 * @param {string} name @param {Value | null} sample
 */
export function createValueEditor(name, sample) {
  const input =
    typeof sample === "boolean"
      ? createElement("select", {}, ...["", "true", "false"].map((text) => new Option(text, text)))
      : typeof sample === "string" || sample === null
        ? createTextInput()
        : createElement("input", { autocomplete: "off" });
  input.ariaLabel = name;
  const getValue = () => {
    if (sample === null) return inferValue(name, input.value);
    if (typeof sample === "string") return input.value || null;
    if (input.value.trim() === "") return null;
    return typeof sample === "boolean" ? input.value === "true" : parseNumber(name, input.value.trim());
  };
  return { input, getValue, element: createElement("label", {}, isolateText(name), input) };
}

/**
 * Creates a search box that passes the results of `find` to `show`, unless newer text has been typed.
 * @template Result
 * @param {string} label @param {(search: string) => Promise<Result[]>} find @param {(results: Result[]) => void} show
 */
export function createSearchBox(label, find, show) {
  const input = createElement("input", { type: "search", placeholder: "Search", ariaLabel: label, dir: "auto" });
  const errorElement = createParagraph("", "message failure");
  let latestRequest = 0;
  const reload = async () => {
    const request = ++latestRequest;
    const results = await find(input.value).catch((error) => formatError(error));
    if (request !== latestRequest) return;
    errorElement.textContent = typeof results === "string" ? results : "";
    show(typeof results === "string" ? [] : results);
  };
  input.oninput = reload;
  input.onkeydown = (event) => event.key !== "Enter"; // Enter in a search box must not submit the form.
  reload();
  return { input, errorElement, reload };
}

/**
 * Creates a select with a search box. Searching never changes a choice that the user made. One that a search made
 * ends when it no longer matches.
 * @param {string} label
 * @param {(search: string) => Promise<Choice[]>} findChoices
 * @param {() => void} onChange
 * @param {string} [emptyLabel] The label of the empty choice. Without it, a choice is required.
 */
export function createPicker(label, findChoices, onChange = () => {}, emptyLabel) {
  const { select, element } = createSelect(label, []);
  select.required = emptyLabel === undefined;
  let isChosenByUser = false;
  select.onchange = () => {
    isChosenByUser = select.value !== "";
    onChange();
  };
  const search = createSearchBox(`Search: ${label}`, findChoices, (matches) => {
    const previous = select.value;
    const choices = matches.slice(0, MAX_CHOICE_COUNT);
    const kept = isChosenByUser || matches.some(({ value }) => value === previous) ? previous : "";
    if (kept && !choices.some(({ value }) => value === kept))
      choices.unshift({ value: previous, label: select.selectedOptions[0].text });
    const emptyOption = new Option(emptyLabel ?? (choices.length ? "Choose" : "No match"), "");
    select.replaceChildren(emptyOption, ...choices.map(createOption));
    if (matches.length > MAX_CHOICE_COUNT) select.add(Object.assign(new Option("Search for more"), { disabled: true }));
    const isSingleMatch = matches.length === 1 && (search.input.value !== "" || select.required);
    select.value = isSingleMatch && !isChosenByUser ? matches[0].value : kept;
    if (select.value !== previous) onChange();
  });
  return { select, element: createElement("div", {}, createPair(element, search.input), search.errorElement) };
}

/**
 * Creates a searchable list of checkboxes. Searching keeps the chosen ones.
 * @param {string} label @param {(search: string) => Promise<Choice[]>} findChoices @param {string | (() => string)} emptyText
 */
export function createChecklist(label, findChoices, emptyText) {
  /** @type {Map<string, Choice>} */
  const chosen = new Map();
  const list = createElement("div", { className: "fields" });
  const search = createSearchBox(label, findChoices, (matches) => {
    const others = matches.filter(({ value }) => !chosen.has(value));
    const checkboxes = [...chosen.values(), ...others.slice(0, MAX_CHECKBOX_COUNT)].map((choice) => {
      const { input, element } = createCheckbox(choice.label, { checked: chosen.has(choice.value) });
      input.onchange = () => (input.checked ? chosen.set(choice.value, choice) : chosen.delete(choice.value));
      return element;
    });
    const unlistedCount = others.length - MAX_CHECKBOX_COUNT;
    const hint = unlistedCount > 0 ? `Search to find ${unlistedCount} more.` : "";
    const getEmptyText = () => (typeof emptyText === "string" ? emptyText : emptyText());
    list.replaceChildren(...checkboxes, createParagraph(matches.length ? hint : getEmptyText()));
  });
  const element = createElement("div", { className: "fields" }, search.input, search.errorElement, list);
  return { chosen, element, reload: search.reload };
}

/** Enter submits the form, unless the text already has several lines or Shift is held. */
function createTextInput() {
  const input = createElement("textarea", { rows: 1, dir: "auto" });
  input.onkeydown = (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing || input.value.includes("\n")) return;
    event.preventDefault();
    input.form?.requestSubmit();
  };
  return input;
}

/** Reads `2`, `12.5` and `true` as typed values. Text that a number would spell differently, such as `007`, stays text. @param {string} name @param {string} text */
function inferValue(name, text) {
  if (text === "true" || text === "false") return text === "true";
  const isNumber = /^-?[\d.]{1,15}$/.test(text) && String(Number(text)) === text;
  return isNumber ? parseNumber(name, text) : text || null;
}

/** Returns the number that `value` spells, such as `9.50`, or `null` if it is no such text. `007` is none. @param {Value | null} value */
export function findSpelledNumber(value) {
  try {
    return typeof value === "string" ? parseNumber("", value.trim()) : null;
  } catch {
    return null;
  }
}

/** @param {string} name @param {string} text */
function parseNumber(name, text) {
  if (/^[+-]?0\d/.test(text))
    throw new Error(
      `${isolateText(name)} is "${isolateText(text)}": it is a number field, which keeps no leading zeros.`,
    );
  if (/^[+-]?\d+$/.test(text)) return BigInt(text);
  if (NUMBER_PATTERN.test(text) && Number.isFinite(Number(text))) return Number(text);
  throw new Error(`${isolateText(name)} is "${isolateText(text)}": expected a number, such as 12 or 12.5.`);
}
