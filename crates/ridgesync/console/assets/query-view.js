// The items of all boards that match a search and conditions, kept current by a live query.

import { encodeJson, followQuery, requestJson } from "./api.js";
import { createField, createPair, createSelect, createValueEditor, findSpelledNumber } from "./controls.js";
import { createBoardNamer, loadBoards } from "./directory.js";
import {
  createButton,
  createElement,
  createParagraph,
  createToolbar,
  formatError,
  getElement,
  getInput,
  setKey,
  updateChildren,
} from "./dom.js";
import { formatCount, isolateText } from "./format.js";
import { Form } from "./forms.js";
import { createItemRow, createPendingRow } from "./item-list.js";

/** @import {Board, Item, PendingTask, Value} from "./api.js" */
/** @typedef {{field: string, op: keyof typeof OPERATOR_LABELS, value: Value | null}} Condition */
/** @typedef {Omit<Item, "id"> & {key: string, board: string, item: string}} Row */
/**
 * @typedef {object} QueryEvent The first has `rows`, and each later one has the three lists of a difference.
 * @property {Row[]} [rows]
 * @property {Row[]} [added]
 * @property {Row[]} [changed]
 * @property {Row[]} [removed]
 * @property {(Row & PendingTask)[]} [pending]
 * @property {string[]} [joining_boards]
 * @property {number} total_count
 */

const MAX_ROW_COUNT = 200;
const MAX_NAMED_BOARD_COUNT = 8;
const OPERATOR_LABELS = {
  eq: "is",
  ne: "is not",
  lt: "is less than",
  le: "is at most",
  gt: "is more than",
  ge: "is at least",
};

const collator = new Intl.Collator(undefined, { numeric: true });

export class QueryView {
  /** @type {Condition[]} */
  #conditions = [];
  /** @type {Map<string, Row>} By key. */
  #rows = new Map();
  /** @type {(Row & PendingTask)[]} */
  #pending = [];
  /** @type {string[]} */
  #joiningBoards = [];
  /** @type {number | null} `null` until the first result. */
  #totalCount = null;
  #errorText = "";
  /** @type {AbortController | undefined} Set while the view follows a live query. */
  #controller;
  #requestRefresh;
  #showBoard;

  /** @param {() => void} requestRefresh @param {(board: string) => void} showBoard */
  constructor(requestRefresh, showBoard) {
    this.#requestRefresh = requestRefresh;
    this.#showBoard = showBoard;
    getElement("query-search").oninput = () => this.#restart();
    getElement("add-condition").onclick = () =>
      openConditionForm(this.#listNames(), (condition) => this.#setConditions([...this.#conditions, condition]));
  }

  /** Starts or stops the live query. Without it, each refresh sends the query once. @param {boolean} isFollowing */
  setFollowing(isFollowing) {
    if (isFollowing === Boolean(this.#controller)) return;
    this.#controller?.abort();
    this.#controller = isFollowing ? new AbortController() : undefined;
    if (!this.#controller) return;
    followQuery(
      this.#buildQuery(),
      this.#controller.signal,
      (event) => {
        this.#applyEvent(event);
        this.#requestRefresh();
      },
      (error) => {
        this.#applyError(error);
        this.#requestRefresh();
      },
    );
  }

  #buildQuery() {
    return {
      where: this.#conditions.flatMap(expandCondition),
      coerce_text: true,
      search: getInput("query-search").value,
      limit: MAX_ROW_COUNT,
      include_tags: true,
      skip_generated_ids: true,
    };
  }

  /** Renders one result, so that a task which moves meanwhile is listed once. */
  async refresh() {
    // A live query that starts during the request takes precedence, since its differences refer to its own result.
    if (!this.#controller)
      await requestJson("POST", "v1/query", this.#buildQuery()).then(
        (result) => this.#controller || this.#applyEvent(result),
        (error) => this.#controller || this.#applyError(error),
      );
    getElement("query-error").textContent = this.#errorText;
    if (this.#totalCount === null) return;
    const [rows, pending, joiningBoards] = [[...this.#rows.values()], this.#pending, this.#joiningBoards];
    const summary = describeResult(rows.length, this.#totalCount);
    const namedJoiningBoards = joiningBoards.slice(0, MAX_NAMED_BOARD_COUNT);
    /** @type {Map<string, Row[]>} */
    const rowsByBoard = new Map();
    for (const row of [...pending, ...rows]) rowsByBoard.set(row.board, [...(rowsByBoard.get(row.board) ?? []), row]);
    const sources = pending.flatMap((task) => task.waiting_for);
    const boards = await loadBoards([...rowsByBoard.keys(), ...sources, ...namedJoiningBoards]);
    const getBoardName = createBoardNamer(boards);

    const children = [createParagraph(summary, "empty")];
    if (joiningBoards.length > 0) {
      const names = namedJoiningBoards.map(getBoardName);
      if (joiningBoards.length > names.length) names.push(`and ${joiningBoards.length - names.length} more`);
      children.push(createParagraph(`Not searched, since still joining: ${names.join(", ")}.`, "message warning"));
    }
    const groups = [...rowsByBoard].sort(([left], [right]) =>
      collator.compare(getBoardName(left), getBoardName(right)),
    );
    const createGroup = (/** @type {[string, Row[]]} */ [id, boardRows]) => {
      const board = { id, closed: boards.get(id)?.closed ?? false };
      const heading = createToolbar(
        createElement("h3", {}, getBoardName(id)),
        createButton("Open board", () => this.#showBoard(id)),
      );
      heading.classList.add("list-heading");
      boardRows.sort((left, right) => collator.compare(left.item, right.item));
      return [setKey(id, heading), ...boardRows.map((row) => createResultRow(board, row, getBoardName))];
    };
    updateChildren(getElement("query-list"), [...children, ...groups.flatMap(createGroup)]);
  }

  /** @param {QueryEvent} event */
  #applyEvent(event) {
    if (event.rows) this.#rows.clear();
    for (const row of event.removed ?? []) this.#rows.delete(row.key);
    for (const row of [event.rows, event.changed, event.added].flatMap((rows) => rows ?? []))
      this.#rows.set(row.key, row);
    this.#pending = event.pending ?? this.#pending;
    this.#joiningBoards = event.joining_boards ?? this.#joiningBoards;
    [this.#totalCount, this.#errorText] = [event.total_count, ""];
  }

  /** @param {unknown} error */
  #applyError(error) {
    this.#errorText = `${formatError(error)} This list may be out of date.`;
  }

  /** @param {Condition[]} conditions */
  #setConditions(conditions) {
    this.#conditions = conditions;
    const createRemoveButton = (/** @type {Condition} */ condition) => {
      const { field, op, value } = condition;
      const valueText = value === null ? "empty" : isolateText(encodeJson(value));
      const order = isOrdering(op) && typeof value === "string" ? " (in the order A to Z)" : "";
      const label = `${isolateText(field)} ${OPERATOR_LABELS[op]} ${valueText}${order}`;
      const remove = () => this.#setConditions(conditions.filter((other) => other !== condition));
      return createButton(`${label} \u00d7`, remove, { ariaLabel: `Remove condition: ${label}` });
    };
    getElement("query-conditions").replaceChildren(...conditions.map(createRemoveButton));
    this.#restart();
  }

  #restart() {
    const isFollowing = Boolean(this.#controller);
    this.setFollowing(false);
    this.setFollowing(isFollowing);
    if (!isFollowing) this.#requestRefresh();
  }

  /** The names of the fields and counters of the listed items. */
  #listNames() {
    const names = [...this.#rows.values()].flatMap((row) => Object.keys({ ...row.fields, ...row.counters }));
    return [...new Set(names)].sort(collator.compare);
  }
}

/** @param {Condition["op"]} op */
function isOrdering(op) {
  return op !== "eq" && op !== "ne";
}

/** Makes a text such as `9.50` equal both that text and its number. @param {Condition} condition @returns {object[]} */
function expandCondition(condition) {
  const number = findSpelledNumber(condition.value);
  if (number === null) return [condition];
  if (condition.op === "eq") return [{ ...condition, op: "in", value: [condition.value, number] }];
  return [condition, { ...condition, value: number }];
}

/** @param {number} rowCount @param {number} totalCount */
function describeResult(rowCount, totalCount) {
  const count = formatCount(totalCount, "matching item");
  return rowCount < totalCount ? `${rowCount} of ${count}. Search or add a condition to see others.` : `${count}.`;
}

/** @param {Pick<Board, "id" | "closed">} board @param {Row | (Row & PendingTask)} row @param {(board: string) => string} getBoardName */
function createResultRow(board, row, getBoardName) {
  if ("missing_fields" in row) return createPendingRow(board, row.item, row, getBoardName);
  return createItemRow(board, { id: row.item, fields: row.fields, counters: row.counters, tags: row.tags });
}

/** @param {string[]} names The suggestions for the field. @param {(condition: Condition) => void} onAdd */
function openConditionForm(names, onAdd) {
  const field = createField("Field or counter");
  const suggestions = createElement("datalist", { id: "field-names" }, ...names.map((name) => new Option(name, name)));
  field.input.setAttribute("list", suggestions.id);
  const choices = Object.entries(OPERATOR_LABELS).map(([value, label]) => ({ value, label }));
  const operator = createSelect("Comparison", choices);
  const value = createValueEditor("Value", null);
  new Form("Add a condition", [field.element, suggestions, createPair(operator.element, value.element)], "Add", () => {
    const op = /** @type {Condition["op"]} */ (operator.select.value);
    if (value.getValue() === null && isOrdering(op))
      throw new Error(`Value is empty: "${OPERATOR_LABELS[op]}" needs a number or a text.`);
    const number = isOrdering(op) ? findSpelledNumber(value.getValue()) : null;
    onAdd({ field: field.input.value.trim(), op, value: number ?? value.getValue() });
  });
}
