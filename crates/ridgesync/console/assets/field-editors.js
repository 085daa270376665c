// The editors of an item's fields, for the forms that create and edit items.

import { createField, createPair, createSelect, createValueEditor } from "./controls.js";
import { createButton, createElement, createParagraph } from "./dom.js";
import { isolateText } from "./format.js";

/** @import {Fields, Value} from "./api.js" */

/** @type {Record<string, Value>} A value of each type that a new field can have. */
const TYPE_SAMPLES = { Text: "", Number: 0, "True or false": false };

/** The editor of one field, and the stored value that the user has seen. */
class FieldEditor {
  /** @type {Value | null} */
  seenValue = null;
  #seenText = "";
  #note = createParagraph("", "message warning");
  #editor;

  /** @param {string} name @param {Value} sample */
  constructor(name, sample) {
    this.#editor = createValueEditor(name, sample);
    this.element = createElement("div", { className: "fields" }, this.#editor.element, this.#note);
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

  /** Displays `value`. If the user has typed another, it is displayed beside that. @param {Value | null} value */
  showStoredValue(value) {
    if (value === this.seenValue) return;
    const { input } = this.#editor;
    const typedText = this.isChanged() ? input.value : null;
    input.value = String(value ?? "");
    [this.seenValue, this.#seenText] = [value, input.value];
    if (typedText === null) return;
    input.value = typedText;
    this.#note.textContent =
      value === null ? "Removed while you were editing." : `Changed while you were editing, to: ${isolateText(value)}`;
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

  constructor() {
    const addButton = createButton("Add field", () => this.#addNewField());
    this.#newName.input.onkeydown = (event) => {
      if (event.key !== "Enter") return;
      event.preventDefault();
      addButton.click();
    };
    const newField = createPair(this.#newName.element, createPair(this.#newType.element, addButton));
    this.element = createElement("div", { className: "fields" }, this.#list, newField);
  }

  /** Adds an empty editor for `name`, unless it has one. @param {string} name @param {Value} sample */
  addEditor(name, sample) {
    const editor = this.#editors.get(name) ?? new FieldEditor(name, sample);
    if (!this.#editors.has(name)) this.#list.append(editor.element);
    this.#editors.set(name, editor);
    return editor;
  }

  /** @param {Fields} fields */
  showStoredFields(fields) {
    const stored = new Map(Object.entries(fields));
    for (const [name, value] of stored) this.addEditor(name, value);
    for (const [name, editor] of this.#editors) editor.showStoredValue(stored.get(name) ?? null);
  }

  /** Returns the fields that the user changed, with `null` for a removal, and the values that they replace. */
  collectChanges() {
    if (this.#addNewField()) throw new Error("Enter the value of the new field.");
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
    if (name) this.addEditor(name, TYPE_SAMPLES[this.#newType.select.value]).focus();
    return name !== "";
  }
}
