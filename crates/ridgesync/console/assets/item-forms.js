// Forms that create, edit and delete items.

import { generateId, getJson, hasErrorCode, isStaleWrite, listFields, locateItem, requestJson } from "./api.js";
import { isAttachmentField, openAttachForm } from "./attachments.js";
import { createIntegerField, createNameField, createPair, createValueEditor } from "./controls.js";
import { loadBoardNames } from "./directory.js";
import { createButton, createElement, createParagraph, createToolbar } from "./dom.js";
import { FieldEditors, selectTypeSample } from "./field-editors.js";
import { formatTime, formatTitle, getTitleField, isolateText } from "./format.js";
import { createLoadingElement, openWriteForm } from "./forms.js";
import { openItemHistory } from "./history.js";
import { getDeviceName } from "./status.js";

/** @import {Item, ItemKind} from "./api.js" */
/** @import {Form} from "./forms.js" */
/** @typedef {{last_change: {device: number, device_name: string | null, changed_at_s: number} | null}} ItemDetail */

/** A new item's form offers this many of the fields that the board's other items use. */
const MAX_OFFERED_FIELD_COUNT = 8;

/** @param {string} board @param {ItemKind} kind @param {(item: string) => void} onCreated */
export function openCreateForm(board, kind, onCreated) {
  const takeItemId = requestItemIds();
  const title = createNameField("Title");
  const count = createIntegerField("Count", 0, 0);
  const editors = new FieldEditors(board, kind === "task" ? [] : ["count"], ["title"]);
  const offeredFields = createLoadingElement(async () => {
    const fields = (await listFields(board, kind)).filter(
      ({ name, is_counter }) => !is_counter && name !== "title" && !isAttachmentField(name),
    );
    for (const field of fields.slice(0, MAX_OFFERED_FIELD_COUNT))
      editors.addEditor(field.name, selectTypeSample(field) ?? "");
    return [];
  });
  const heading = kind === "task" ? title.element : createPair(title.element, count.element);
  openWriteForm(`New ${kind}`, [heading, offeredFields, editors.element], "Create", async (form) => {
    const [id, fields] = [takeItemId(), { ...editors.collectFields(), title: title.input.value.trim() }];
    const counters = kind === "task" ? undefined : { count: count.input.valueAsNumber };
    await form.commit(`new ${kind} ${formatTitle({ id, fields })}`, [
      { op: "create", board, item: id, fields, counters },
    ]);
    onCreated(id);
  });
}

/**
 * Writes only the fields that the user changed, and only over the values that the user has seen.
 * @param {string} board @param {Item} item
 */
export function openEditForm(board, item) {
  const editors = new FieldEditors(board, Object.keys(item.counters));
  const titleField = getTitleField(item);
  if (titleField in item.fields) editors.addEditor(titleField, item.fields[titleField]);
  editors.showStoredFields(item.fields);
  const lastChange = createLoadingElement(async () => [describeLastChange(await loadItem(board, item.id))]);
  const deleteButton = createButton("Delete item", () =>
    editForm.hideBehind(openDeleteForm(board, item, () => editForm.close())),
  );
  const copyButton = createButton("Save as a new item", () => editForm.runAction(saveCopy), { hidden: true });
  const historyButton = createButton("History", () => openItemHistory(board, item));
  const attachButton = createButton("Attach a file", () => editForm.hideBehind(openAttachForm(board, item)));
  const counts = createCountEditors(item);
  let takeItemId = generateId;

  /** @param {Form} form */
  const saveCopy = (form) =>
    form.commit(`new item ${formatTitle(item)}`, [
      { op: "create", board, item: takeItemId(), fields: editors.collectFields(), counters: counts.collectCounts() },
    ]);
  /** Shows the item as it is now beside the user's input, and returns what the user should do. */
  const reloadItem = async () => {
    const current = await locateItem(board, item);
    copyButton.hidden = counts.element.hidden = Boolean(current);
    if (!current) {
      takeItemId = requestItemIds();
      return "The item was deleted, or moved to a board that is not here. You can save it as a new item.";
    }
    const hasMoved = current.board !== board;
    [board, item] = [current.board, current];
    const collisions = editors.showStoredFields(item.fields);
    const missingNames = current.missing_fields.map(isolateText).join(", ");
    const sentences = [
      hasMoved && `The task has moved to ${(await loadBoardNames([board]))(board)}. Save again to edit it there.`,
      missingNames && `This task is pending. These fields cannot be edited until they arrive: ${missingNames}.`,
    ];
    const advice =
      sentences.filter(Boolean).join(" ") ||
      "The item changed while you were editing. Check its values, then save again.";
    // The editors' own notes can be scrolled out of view, and the message cannot.
    return [advice, ...collisions].join(" ");
  };
  const controls = [
    editors.element,
    counts.element,
    lastChange,
    createToolbar(attachButton, historyButton, deleteButton, copyButton),
  ];
  const editForm = openWriteForm(`Edit ${formatTitle(item)}`, controls, "Save", async (form) => {
    const { fields, seenFields } = editors.collectChanges();
    if (Object.keys(fields).length === 0) return;
    const target = { board, item: item.id };
    try {
      await form.commit(
        `edit of ${formatTitle(item)}`,
        [{ op: "set", ...target, fields }],
        [item.tags.identity],
        [{ ...target, fields: seenFields }],
      );
    } catch (error) {
      const isUnwritable = hasErrorCode(error, "board_closed", "board_not_replicated", "board_joining");
      const current = isUnwritable ? await locateItem(board, item) : null;
      throw isStaleWrite(error) || (current && current.board !== board) ? new Error(await reloadItem()) : error;
    }
  });
}

/**
 * Asks the node for short item ids, one for each attempt to save, and returns a function that takes the next. Before the
 * node has answered, and after the last one, that returns a longer id, so a write never waits for one.
 */
function requestItemIds() {
  /** @type {string[]} */
  const ids = [];
  requestJson("POST", "v1/item-ids", { count: 4 }).then(
    (response) => ids.push(...response.ids),
    () => {},
  );
  return () => ids.shift() ?? generateId();
}

/** Creates the hidden editors of the counts that a copy of the deleted `item` starts with. @param {Item} item */
function createCountEditors(item) {
  const editors = Object.entries(item.counters).map(([name, count]) => {
    const editor = createValueEditor(name, 0);
    editor.input.value = String(count);
    return { name, ...editor };
  });
  const note = editors.length ? "These are the counts from when this form opened. Correct them before you save." : "";
  const children = [createParagraph(note, "message warning"), ...editors.map(({ element }) => element)];
  const collectCounts = () =>
    Object.fromEntries(
      editors.map(({ name, input, getValue }) => {
        const count = getValue();
        if (typeof count === "bigint") return [name, count];
        throw new Error(`${isolateText(name)} is "${isolateText(input.value)}": expected an integer.`);
      }),
    );
  return { element: createElement("div", { className: "fields", hidden: true }, ...children), collectCounts };
}

/** @param {string} board @param {Item} item @param {() => void} onDeleted */
function openDeleteForm(board, item, onDeleted) {
  const warning = createParagraph("The item is deleted on every device.");
  const target = { board, item: item.id };
  return openWriteForm(`Delete ${formatTitle(item)}`, [warning], "Delete", async (form) => {
    await form.commit(`deletion of ${formatTitle(item)}`, [{ op: "delete", ...target }], [item.tags.version]);
    onDeleted();
  });
}

/** @param {string} board @param {string} id @returns {Promise<ItemDetail>} */
function loadItem(board, id) {
  return getJson(`v1/boards/${board}/item`, { id });
}

/** @param {ItemDetail} item */
function describeLastChange({ last_change: change }) {
  if (!change) return "The last change is not in this device's history.";
  return `Last changed by ${getDeviceName(change)}, ${formatTime(change.changed_at_s)}`;
}
