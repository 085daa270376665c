// The editors of an item's fields, for the forms that create and edit items.

import { encodeJson, listFields } from "./api.js";
import { createField, createPair, createSelect, createValueEditor } from "./controls.js";
import { createButton, createElement, createParagraph } from "./dom.js";
import { formatValue, isolateText } from "./format.js";

/** @import {Fields, FieldSummary, Value} from "./api.js" */

/** @type {Record<string, Value | null>} A value of each type that a new field can have. `null` leaves the type open. */
const TYPE_SAMPLES = { Automatic: null, Text: "", Number: 0, "True or false": false };
/** The node lists at most this many `values` of a field. */
const MAX_SUMMARY_LENGTH = 100;
/** The form's message quotes two values only if they have at most this many characters together. */
const MAX_QUOTED_LENGTH = 200;

/** @param {Value | null} value */
function getTypeName(value) {
  const type = typeof value === "bigint" ? "number" : typeof value;
  return Object.keys(TYPE_SAMPLES).find((name) => typeof TYPE_SAMPLES[name] === type);
}

/**
 * Returns a value with the field's type on the board. `values` are distinct and have no counts. The most frequent
 * one can be an outlier, such as `n/a` among distinct numbers, so it decides only if neither type has a majority.
 * @param {FieldSummary} summary
 */
export function selectTypeSample({ values, item_count }) {
  const numbers = values.filter((value) => getTypeName(value) === "Number");
  if (numbers.length > values.length / 2) return numbers[0];
  // A text editor refuses no input, so a few distinct texts must not outweigh a number that many items have.
  const texts = values.filter((value) => getTypeName(value) === "Text");
  return texts.length > Math.min(item_count, MAX_SUMMARY_LENGTH) / 2 ? texts[0] : values[0];
}

/** The editor of one field, and the stored value that the user has seen. */
class FieldEditor {
  /** @type {Value | null} */
  seenValue = null;
  #seenText = "";
  #note = createParagraph("", "message warning");
  #removeButton = createButton("Remove the attachment", () => this.#removeAttachment(), { hidden: true });
  #editor;
  #name;
  typeName;

  /** @param {string} name @param {Value | null} sample */
  constructor(name, sample) {
    this.#name = name;
    if (sample && typeof sample === "object") sample = "";
    this.typeName = getTypeName(sample);
    this.#editor = createValueEditor(name, sample);
    this.element = createElement("div", { className: "fields" }, this.#editor.element, this.#removeButton, this.#note);
  }

  /** Takes the type of `sample`, and keeps the text. @param {Value} sample */
  setType(sample) {
    if (getTypeName(sample) === this.typeName) return;
    const previous = this.#editor;
    [this.typeName, this.#editor] = [getTypeName(sample), createValueEditor(this.#name, sample)];
    this.#editor.input.value = previous.input.value;
    previous.element.replaceWith(this.#editor.element);
  }

  /** An input normalizes line ends, so the comparison is with what it displayed. */
  isChanged() {
    return this.#editor.input.value !== this.#seenText;
  }

  getValue() {
    return this.#editor.getValue();
  }

  focus() {
    this.#editor.input.focus();
  }

  /**
   * Displays `value`. If the user has typed another, it is displayed beside that, and the result is a sentence with both.
   * @param {Value | null} value
   */
  showStoredValue(value) {
    const isAttachment = value !== null && typeof value === "object";
    if (isAttachment ? encodeJson(value) === encodeJson(this.seenValue) : value === this.seenValue) return "";
    const typedText = this.isChanged() ? this.#editor.input.value : null;
    // The editor of a boolean cannot hold what the user has typed.
    if (value !== null && !(typeof value === "boolean" && typedText !== null)) this.setType(isAttachment ? "" : value);
    const { input } = this.#editor;
    input.value = formatValue(value ?? "");
    input.disabled = isAttachment && typedText === null;
    this.#removeButton.hidden = !input.disabled;
    [this.seenValue, this.#seenText] = [value, input.value];
    if (typedText === null) return "";
    input.value = typedText;
    this.#note.textContent =
      value === null ? "Removed while you were editing." : `Changed while you were editing, to: ${isolateText(value)}`;
    if (this.#seenText.length + typedText.length > MAX_QUOTED_LENGTH)
      return `${isolateText(this.#name)} ${value === null ? "has been removed" : "has a new value, which is below your text"}.`;
    const stored = value === null ? "has been removed" : `is now "${isolateText(value)}"`;
    return `${isolateText(this.#name)} ${stored}, and you typed "${isolateText(typedText)}".`;
  }

  #removeAttachment() {
    Object.assign(this.#editor.input, { value: "", disabled: false });
    this.#removeButton.hidden = true;
    this.element.dispatchEvent(new Event("input", { bubbles: true }));
  }
}

/** One editor per field, and the controls that add a field. */
export class FieldEditors {
  /** @type {Map<string, FieldEditor>} */
  #editors = new Map();
  #list = createElement("div", { className: "fields" });
  #newName = createField("New field", { required: false });
  #newType = createSelect(
    "Type",
    Object.keys(TYPE_SAMPLES).map((type) => ({ label: type, value: type })),
  );

  #message = createParagraph("", "message warning");
  /** @type {Map<string, Value | undefined>} A value with each field's type on the board. */
  #boardSamples = new Map();
  #reservedNames;
  #counterNames;

  /**
   * @param {string} board
   * @param {string[]} counterNames The item's counters, whose names no new field may have.
   * @param {string[]} reservedNames The fields that other controls of the form edit.
   */
  constructor(board, counterNames, reservedNames = []) {
    this.#counterNames = counterNames.map((name) => name.toLowerCase());
    this.#reservedNames = reservedNames;
    // The type of a new field depends on `#boardSamples`.
    this.#newName.input.disabled = true;
    listFields(board)
      .catch(() => [])
      .then((fields) => {
        for (const field of fields) if (!field.is_counter) this.#boardSamples.set(field.name, selectTypeSample(field));
        this.#newName.input.disabled = false;
      });
    const addButton = createButton("Add field", () => this.#addNewField());
    this.#newName.input.onkeydown = (event) => {
      if (event.key !== "Enter") return;
      event.preventDefault();
      addButton.click();
    };
    const newField = createPair(this.#newName.element, createPair(this.#newType.element, addButton));
    this.element = createElement("div", { className: "fields" }, this.#list, newField, this.#message);
  }

  /** Adds an empty editor for `name`, unless it has one. @param {string} name @param {Value | null} sample */
  addEditor(name, sample) {
    const editor = this.#editors.get(name) ?? new FieldEditor(name, sample);
    if (!this.#editors.has(name)) this.#list.append(editor.element);
    this.#editors.set(name, editor);
    return editor;
  }

  /** Returns a sentence for each of `fields` that another writer has changed under the user's input. @param {Fields} fields */
  showStoredFields(fields) {
    const stored = new Map(Object.entries(fields));
    for (const [name, value] of stored) this.addEditor(name, value);
    return [...this.#editors].map(([name, editor]) => editor.showStoredValue(stored.get(name) ?? null)).filter(Boolean);
  }

  /** Returns the fields that the user changed, with `null` for a removal, and the values that they replace. */
  collectChanges() {
    if (this.#addNewField()) throw new Error(this.#message.textContent || "Enter the value of the new field.");
    const changed = [...this.#editors].filter(([, editor]) => editor.isChanged());
    return {
      fields: Object.fromEntries(changed.map(([name, editor]) => [name, editor.getValue()])),
      seenFields: Object.fromEntries(changed.map(([name, editor]) => [name, editor.seenValue])),
    };
  }

  /** Returns every field that has a value, changed or not. */
  collectFields() {
    const seen = [...this.#editors].map(([name, editor]) => [name, editor.seenValue]);
    const fields = Object.entries({ ...Object.fromEntries(seen), ...this.collectChanges().fields });
    return Object.fromEntries(fields.filter(([, value]) => value !== null));
  }

  /** Adds an editor for the name that the user has typed, and returns whether there was one. */
  #addNewField() {
    const name = this.#newName.input.value.trim();
    this.#newName.input.value = "";
    this.#message.textContent = name && this.#addTypedEditor(name, TYPE_SAMPLES[this.#newType.select.value]);
    return name !== "";
  }

  /** Without `sample`, the field has its type on the board. Returns why it cannot be added, or "". @param {string} name @param {Value | null} sample */
  #addTypedEditor(name, sample) {
    if (this.#reservedNames.includes(name)) return `The form already has the field ${isolateText(name)}, at its top.`;
    if (this.#counterNames.includes(name.toLowerCase()) && !this.#editors.has(name))
      return `${isolateText(name)} is a count of this supply, so no field can have that name.`;
    const editor = this.addEditor(name, this.#boardSamples.get(name) ?? null);
    if (sample !== null) {
      if (editor.seenValue !== null && getTypeName(sample) !== editor.typeName)
        return `The item already has the field ${isolateText(name)}, with the type ${editor.typeName}.`;
      editor.setType(sample);
    }
    editor.focus();
    return "";
  }
}
