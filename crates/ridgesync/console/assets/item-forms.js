// Forms that commit transactions: create, edit, delete, adjust a count, and move and draw.

import { generateId, listItems, requestJson } from "./api.js";
import { createButton, createElement, createParagraph, formatError } from "./dom.js";
import { formatTitle, labelBoards } from "./format.js";
import {
  createField,
  createIntegerField,
  createPair,
  createPicker,
  MAX_CHOICE_COUNT,
  openTransactionForm,
} from "./forms.js";

/** @import {Board, Item, Operation, Value} from "./api.js" */

/** @param {string} board @param {"task" | "supply"} kind */
export function openCreateForm(board, kind) {
  const item = generateId();
  const title = createField("Title");
  const count = createIntegerField("Count", 0, 0);
  const controls = kind === "task" ? [title.element] : [createPair(title.element, count.element)];
  openTransactionForm(`New ${kind}`, "Create", controls, () => {
    const counters = kind === "task" ? undefined : { count: count.input.valueAsNumber };
    return [{ op: "create", board, item, fields: { title: title.input.value }, counters }];
  });
}

/**
 * Moves `task` and optionally draws from a supply, in one transaction.
 * @param {string} board @param {Item} task @param {Board[]} boards
 */
export function openMoveForm(board, task, boards) {
  const active = boards.filter(({ state }) => state === "active");
  const destination = createPicker("To board", (search) =>
    labelBoards(active, search).filter(({ value }) => value !== board),
  );
  const supplyBoard = createPicker("Draw from board", (search) => labelBoards(active, search), "Draw nothing");
  const supply = createPicker("Supply", (search) => findCounters(supplyBoard.select.value, search));
  const amount = createIntegerField("Amount", 1, 1);
  const drawControls = createElement("div", { className: "fields" });
  supplyBoard.select.onchange = () => {
    supply.select.replaceChildren();
    drawControls.replaceChildren(...(supplyBoard.select.value ? [supply.element, amount.element] : []));
    supply.reloadChoices();
  };
  openTransactionForm(
    `Move ${formatTitle(task)}`,
    "Move",
    [destination.element, supplyBoard.element, drawControls],
    () => {
      /** @type {Operation[]} */
      const operations = [{ op: "move", board, item: task.id, to: destination.select.value }];
      if (supplyBoard.select.value) {
        const [item, counter] = JSON.parse(supply.select.value);
        operations.push({
          op: "add",
          board: supplyBoard.select.value,
          item,
          counter,
          delta: -amount.input.valueAsNumber,
        });
      }
      return operations;
    },
  );
}

/** @param {string} board @param {Item} supply @param {"Draw" | "Restock"} action */
export function openCountForm(board, supply, action) {
  const options = Object.keys(supply.counters).map((name) => new Option(name, name));
  const counter = createElement("select", {}, ...options);
  const counterLabel = createElement("label", { hidden: options.length === 1 }, "Counter", counter);
  const amount = createIntegerField("Amount", 1, 1);
  openTransactionForm(`${action} ${formatTitle(supply)}`, action, [amount.element, counterLabel], () => {
    const delta = amount.input.valueAsNumber * (action === "Draw" ? -1 : 1);
    return [{ op: "add", board, item: supply.id, counter: counter.value, delta }];
  });
}

/** Writes only the fields that the user changed, so concurrent edits of others stay. @param {string} board @param {Item} item */
export function openEditForm(board, item) {
  const editors = Object.entries(item.fields).map(([name, value]) => {
    const input = createElement("textarea", { value: String(value), rows: 1 });
    return { name, value, input, initialText: input.value, element: createElement("label", {}, name, input) };
  });
  const newName = createField("New field", { required: false });
  const newValue = createField("Value", { required: false });
  newValue.input.oninput = () => {
    newName.input.required = newValue.input.value !== "";
  };
  const lastChange = createParagraph("");
  describeLastChange(board, item.id)
    .catch(formatError)
    .then((text) => lastChange.append(text));
  const deleteButton = createButton("Delete item", () => {
    dialog.close();
    const warning = createParagraph("The item is deleted on every device.");
    openTransactionForm(`Delete ${formatTitle(item)}`, "Delete", [warning], () => [
      { op: "delete", board, item: item.id },
    ]);
  });
  const controls = [
    ...editors.map(({ element }) => element),
    createPair(newName.element, newValue.element),
    lastChange,
    deleteButton,
  ];
  const dialog = openTransactionForm(`Edit ${formatTitle(item)}`, "Save", controls, () => {
    const changed = editors.filter(({ input, initialText }) => input.value !== initialText);
    const fields = changed.map(({ name, value, input }) => [name, parseValue(input.value, value)]);
    if (newName.input.value && newValue.input.value) fields.push([newName.input.value, newValue.input.value]);
    return fields.length ? [{ op: "set", board, item: item.id, fields: Object.fromEntries(fields) }] : [];
  });
}

/**
 * Keeps the type of `previous` if `text` represents it exactly. Empty text removes the field.
 * @param {string} text @param {Value} previous
 */
function parseValue(text, previous) {
  if (text === "") return null;
  if (typeof previous === "boolean" && ["true", "false"].includes(text)) return text === "true";
  const isNumeric = typeof previous === "number" || typeof previous === "bigint";
  return isNumeric && Number.isFinite(Number(text)) && String(Number(text)) === text ? Number(text) : text;
}

/** @param {string} board @param {string} search */
async function findCounters(board, search) {
  if (!board) return [];
  const { items } = await listItems(board, { kind: "supply", search, limit: String(MAX_CHOICE_COUNT + 1) });
  return items.flatMap((item) =>
    Object.entries(item.counters).map(([name, value]) => ({
      value: JSON.stringify([item.id, name]),
      label: `${formatTitle(item)} (${name}: ${value})`,
    })),
  );
}

/** @param {string} board @param {string} id */
async function describeLastChange(board, id) {
  /** @type {{last_change: {device: number, device_name: string | null, changed_at_s: number} | null}} */
  const { last_change: change } = await requestJson("GET", `v1/boards/${board}/item?${new URLSearchParams({ id })}`);
  if (!change) return "The last change is older than this device's history.";
  const time = new Date(change.changed_at_s * 1000).toLocaleString();
  return `Last changed by ${change.device_name ?? `device ${change.device}`}, ${time}`;
}
