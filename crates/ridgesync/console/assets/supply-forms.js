// Forms that change counts: draw, restock, and move a task with a draw.

import { encodeJson, isStaleWrite, listItems, locateItem } from "./api.js";
import { createCheckbox, createIntegerField, createPicker, createSelect, MAX_CHOICE_COUNT } from "./controls.js";
import { describeReaders, findBoard, labelBoards, listBoards } from "./directory.js";
import { createElement, createParagraph } from "./dom.js";
import { formatField, formatTitle, isolateText } from "./format.js";
import { buildTransaction, openWriteForm } from "./forms.js";

/** @import {Item, Operation} from "./api.js" */
/** @import {Form} from "./forms.js" */
/** @import {Write} from "./writes.js" */
/** @typedef {{board: string, supply: Item, counter: string}} Counter */
/** @typedef {{operation: Operation, tag: string, description: string}} Addition */

/** A draw is sent at most this often while other writes keep changing its supply. */
const MAX_DRAW_ATTEMPT_COUNT = 5;

/** @param {string} board @param {Item} supply @param {"Draw" | "Restock"} action */
export function openCountForm(board, supply, action) {
  const names = Object.keys(supply.counters).map((name) => ({ label: isolateText(name), value: name }));
  const { select, element } = createSelect("Counter", names);
  element.hidden = names.length === 1;
  const amount = createAmountControl(action, () => ({ board, supply, counter: select.value }));
  select.onchange = amount.showResult;
  openWriteForm(`${action} ${formatTitle(supply)}`, [amount.element, element], action, (form) =>
    amount.submitAddition(form, ({ description, operation, tag }) => buildTransaction(description, [operation], [tag])),
  );
}

/** Moves `task` and optionally draws from a supply, in one transaction. @param {string} board @param {Item} task */
export function openMoveForm(board, task) {
  const destination = createPicker("To board", async (search) =>
    (await findWritableBoards(search)).filter(({ value }) => value !== board),
  );
  const draw = createDrawControl();
  openWriteForm(`Move ${formatTitle(task)}`, [destination.element, draw.element], "Move", async (form) => {
    const { value: to, text: name } = destination.select.selectedOptions[0];
    const [source, target] = [findBoard(board), findBoard(to)];
    if (source && target && source.access_group !== target.access_group)
      throw new Error(
        `A task moves only between boards with the same readers. ${describeReaders(source)} ${describeReaders(target)}`,
      );
    /** @param {Addition} [drawn] */
    const buildMove = (drawn) =>
      buildTransaction(
        `move of ${formatTitle(task)} to ${name}${drawn ? `, with a ${drawn.description}` : ""}`,
        [{ op: "move", board, item: task.id, to }, ...(drawn ? [drawn.operation] : [])],
        [task.tags.identity, ...(drawn ? [drawn.tag] : [])],
      );
    await (draw.getAmountControl()?.submitAddition(form, buildMove) ?? form.sendWrite(buildMove()));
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
      Object.keys(supply.counters).map((counter) => {
        const value = encodeJson([board, supply.tags.identity, counter]);
        counters.set(value, { board, supply, counter });
        return { value, label: labelCounter({ board, supply, counter }) };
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
      () => amount?.refreshResult(),
    );
    amount = createAmountControl(
      "Draw",
      () => counters.get(supply.select.value),
      (counter) => {
        supply.select.selectedOptions[0].text = labelCounter(counter);
      },
    );
    details.append(supply.element, amount.element);
  };
  const boardPicker = createPicker("Draw from board", findWritableBoards, showSupplies, "Draw nothing");
  return {
    element: createElement("div", { className: "fields" }, boardPicker.element, details),
    getAmountControl: () => amount,
  };
}

/**
 * Creates an amount field that shows the count before and after. A draw below zero needs a confirmation.
 * @param {"Draw" | "Restock"} action
 * @param {() => Counter | undefined} getChoice
 * @param {(counter: Counter) => void} onShow Receives the chosen counter in the state that is shown.
 */
function createAmountControl(action, getChoice, onShow = () => {}) {
  const amount = createIntegerField("Amount", 1, 1);
  const result = createParagraph("");
  const confirmation = createCheckbox("Draw more than there is");
  /** @type {Map<string, Item>} The supplies that were read again, by identity. */
  const reloaded = new Map();
  const getCounter = () => {
    const choice = getChoice();
    return choice && { ...choice, supply: reloaded.get(choice.supply.tags.identity) ?? choice.supply };
  };
  const getDelta = () => BigInt(Math.trunc(amount.input.valueAsNumber || 0)) * (action === "Draw" ? -1n : 1n);
  const showResult = () => {
    const chosen = getCounter();
    const count = chosen && BigInt(chosen.supply.counters[chosen.counter] ?? 0);
    const isOverdrawn = count !== undefined && action === "Draw" && count + getDelta() < 0n;
    result.textContent = count === undefined ? "" : `${count} now, ${count + getDelta()} afterwards.`;
    result.className = isOverdrawn ? "message warning" : "";
    confirmation.element.hidden = !isOverdrawn;
    if (!isOverdrawn) confirmation.input.checked = false;
    if (chosen) onShow(chosen);
  };
  /** Returns `null` if the supply is deleted. @param {Counter} counter */
  const reloadSupply = async ({ board, supply }) => {
    const current = await locateItem(board, supply);
    if (current) reloaded.set(supply.tags.identity, current);
    showResult();
    return current;
  };
  const refreshResult = () => {
    if (!element.isConnected) return removeEventListener("boardschanged", refreshResult);
    showResult();
    const counter = getCounter();
    // After a failure the count stays as it is, and the tag of a draw detects that it is outdated.
    if (counter) reloadSupply(counter).catch(() => {});
  };
  /** A draw without a confirmation applies only to the count that is shown. @param {Counter} counter @returns {Addition} */
  const buildAddition = ({ board, supply, counter }) => {
    if (!confirmation.element.hidden && !confirmation.input.checked)
      throw new Error("The count would fall below zero. Confirm that, or change the amount.");
    return {
      operation: { op: "add", board, item: supply.id, counter, delta: getDelta() },
      tag: action === "Draw" && !confirmation.input.checked ? supply.tags.version : supply.tags.identity,
      description: `${action.toLowerCase()} of ${amount.input.value} ${formatTitle(supply)}`,
    };
  };
  /**
   * Tries again if the supply has changed and the amount still needs no confirmation.
   * @param {Form} form @param {(addition: Addition) => Write} buildWrite
   */
  const submitAddition = (form, buildWrite) => {
    const prepareAttempt = () => {
      // A search can have replaced the chosen supply by a later state.
      showResult();
      const counter = /** @type {Counter} */ (getCounter());
      return { counter, addition: buildAddition(counter) };
    };
    let [attempt, attemptCount] = [prepareAttempt(), 1];
    return form.sendWrite(buildWrite(attempt.addition), async (error) => {
      if (!isStaleWrite(error)) throw error;
      const { counter, addition } = attempt;
      const current = await reloadSupply(counter);
      if (!current) throw new Error("The supply has been deleted since this form opened.");
      if (current.id === counter.supply.id && Object.values(current.tags).includes(addition.tag)) throw error;
      if (attemptCount === MAX_DRAW_ATTEMPT_COUNT)
        throw new Error("The count keeps changing, and this was not saved. Submit it again.");
      [attempt, attemptCount] = [prepareAttempt(), attemptCount + 1];
      return buildWrite(attempt.addition);
    });
  };
  amount.input.oninput = showResult;
  addEventListener("boardschanged", refreshResult);
  showResult();
  const element = createElement("div", { className: "fields" }, amount.element, result, confirmation.element);
  return { element, showResult, refreshResult, submitAddition };
}

/** @param {Counter} counter */
function labelCounter({ supply, counter }) {
  return `${formatTitle(supply)} (${formatField(counter, supply.counters[counter])})`;
}

/** @param {string} search */
async function findWritableBoards(search) {
  const boards = await listBoards({ replicated_only: true, search });
  return labelBoards(boards.filter(({ state, closed }) => state === "active" && !closed));
}

/** @param {string} board @param {string} search */
async function findSupplies(board, search) {
  const { items } = await listItems(board, { kind: "supply", search, limit: MAX_CHOICE_COUNT + 1 });
  return items;
}
