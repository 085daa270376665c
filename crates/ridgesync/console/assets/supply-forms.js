// Forms that change counts: draw, restock, and move a task with a draw.

import { encodeJson, getJson } from "./api.js";
import { createCheckbox, createIntegerField, createPicker, createSelect, MAX_CHOICE_COUNT } from "./controls.js";
import { labelBoards, listBoards } from "./directory.js";
import { createElement, createParagraph } from "./dom.js";
import { formatField, formatTitle, isolateText } from "./format.js";
import { openWriteForm } from "./forms.js";

/** @import {Item, ItemPage, Operation} from "./api.js" */
/** @typedef {{board: string, supply: Item, counter: string}} Counter */

/** @param {string} board @param {Item} supply @param {"Draw" | "Restock"} action */
export function openCountForm(board, supply, action) {
  const names = Object.keys(supply.counters).map((name) => ({ label: isolateText(name), value: name }));
  const { select, element } = createSelect("Counter", names);
  element.hidden = names.length === 1;
  const amount = createAmountControl(action, () => ({ board, supply, counter: select.value }));
  select.onchange = amount.showResult;
  openWriteForm(`${action} ${formatTitle(supply)}`, [amount.element, element], action, async (form) => {
    const { description, operation } = amount.buildOperation();
    await form.commit(description, [operation]);
  });
}

/** Moves `task` and optionally draws from a supply, in one transaction. @param {string} board @param {Item} task */
export function openMoveForm(board, task) {
  const destination = createPicker("To board", async (search) =>
    (await findWritableBoards(search)).filter(({ value }) => value !== board),
  );
  const draw = createDrawControl();
  openWriteForm(`Move ${formatTitle(task)}`, [destination.element, draw.element], "Move", async (form) => {
    const { value: to, text: name } = destination.select.selectedOptions[0];
    const drawn = draw.buildOperation();
    await form.commit(`move of ${formatTitle(task)} to ${name}${drawn ? `, with a ${drawn.description}` : ""}`, [
      { op: "move", board, item: task.id, to },
      ...(drawn ? [drawn.operation] : []),
    ]);
  });
}

/** Creates the optional choice of a board, one of its supplies and an amount. */
function createDrawControl() {
  /** @type {Map<string, Counter>} Every counter that has been offered, by the value of its choice. */
  const counters = new Map();
  /** @type {ReturnType<typeof createAmountControl> | null} */
  let amount = null;
  const details = createElement("div", { className: "fields" });
  /** @param {string} board @param {string} search */
  const findCounters = async (board, search) => {
    const supplies = await findSupplies(board, search);
    return supplies.flatMap((supply) =>
      Object.entries(supply.counters).map(([counter, count]) => {
        const value = encodeJson([board, supply.id, counter]);
        counters.set(value, { board, supply, counter });
        return { value, label: `${formatTitle(supply)} (${formatField(counter, count)})` };
      }),
    );
  };
  const showSupplies = () => {
    const board = boardPicker.select.value;
    amount = null;
    details.replaceChildren();
    if (!board) return;
    const supply = createPicker(
      "Supply",
      (search) => findCounters(board, search),
      () => amount?.showResult(),
    );
    amount = createAmountControl("Draw", () => counters.get(supply.select.value));
    details.append(supply.element, amount.element);
  };
  const boardPicker = createPicker("Draw from board", findWritableBoards, showSupplies, "Draw nothing");
  return {
    element: createElement("div", { className: "fields" }, boardPicker.element, details),
    buildOperation: () => amount?.buildOperation(),
  };
}

/**
 * Creates an amount field that shows the count before and after. A draw below zero needs a confirmation.
 * @param {"Draw" | "Restock"} action @param {() => Counter | undefined} getCounter
 */
function createAmountControl(action, getCounter) {
  const amount = createIntegerField("Amount", 1, 1);
  const result = createParagraph("");
  const confirmation = createCheckbox("Draw more than there is");
  /** @type {Map<string, Item>} The supplies that were read again after a change, by id. */
  const reloaded = new Map();
  const getDelta = () => BigInt(Math.trunc(amount.input.valueAsNumber || 0)) * (action === "Draw" ? -1n : 1n);
  const showResult = () => {
    const { supply, counter = "" } = getCounter() ?? {};
    const count = supply && BigInt((reloaded.get(supply.id) ?? supply).counters[counter] ?? 0);
    const isOverdrawn = count !== undefined && action === "Draw" && count + getDelta() < 0n;
    result.textContent = count === undefined ? "" : `${count} now, ${count + getDelta()} afterwards.`;
    result.className = isOverdrawn ? "message warning" : "";
    confirmation.element.hidden = !isOverdrawn;
  };
  const reloadSupply = async () => {
    if (!element.isConnected) return removeEventListener("boardschanged", reloadSupply);
    const { board, supply } = getCounter() ?? {};
    const supplies = board && supply ? await findSupplies(board, supply.id).catch(() => []) : [];
    for (const current of supplies) reloaded.set(current.id, current);
    showResult();
  };
  const buildOperation = () => {
    const { board, supply, counter } = /** @type {Counter} */ (getCounter());
    if (!confirmation.element.hidden && !confirmation.input.checked)
      throw new Error("The count would fall below zero. Confirm that, or change the amount.");
    /** @type {Operation} */
    const operation = { op: "add", board, item: supply.id, counter, delta: getDelta() };
    return { operation, description: `${action.toLowerCase()} of ${amount.input.value} ${formatTitle(supply)}` };
  };
  amount.input.oninput = showResult;
  addEventListener("boardschanged", reloadSupply);
  showResult();
  const element = createElement("div", { className: "fields" }, amount.element, result, confirmation.element);
  return { element, showResult, buildOperation };
}

/** @param {string} search */
async function findWritableBoards(search) {
  const boards = await listBoards({ replicated_only: true, search });
  return labelBoards(boards.filter(({ state, closed }) => state === "active" && !closed));
}

/** @param {string} board @param {string} search */
async function findSupplies(board, search) {
  /** @type {ItemPage} */
  const { items } = await getJson(`v1/boards/${board}/items`, { kind: "supply", search, limit: MAX_CHOICE_COUNT + 1 });
  return items;
}
