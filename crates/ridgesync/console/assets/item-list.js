// The tasks or the supplies of the selected board, one page at a time.

import { encodeJson, listItems } from "./api.js";
import { createAttachmentButton } from "./attachments.js";
import { loadBoardNames } from "./directory.js";
import {
  createButton,
  createElement,
  createPager,
  createParagraph,
  createRow,
  createToolbar,
  getElement,
  setKey,
  updateChildren,
} from "./dom.js";
import { formatField, formatTitle, getTitleField, isolateText } from "./format.js";
import { openItemHistory } from "./history.js";
import { openEditForm } from "./item-forms.js";
import { openCountForm, openMoveForm } from "./supply-forms.js";

/** @import {Board, Item, ItemKind, PendingTask} from "./api.js" */
/** @typedef {{search: string, filter?: string, sort?: string, descending?: boolean}} ItemQuery */
/** @typedef {Pick<Board, "id" | "closed">} RowBoard */

const PAGE_SIZE = 25;
/** A row shows this many fields, the shortest first, so that a long note cannot displace the status. */
const MAX_FIELD_COUNT = 12;

export class ItemList {
  pageIndex = 0;
  #kind;
  #onPageChange;

  /** @param {ItemKind} kind @param {() => void} onPageChange */
  constructor(kind, onPageChange) {
    this.#kind = kind;
    this.#onPageChange = onPageChange;
  }

  /** Loads the current page, and returns the function that renders it. @param {Board} board @param {ItemQuery} query */
  async loadPage(board, query) {
    const range = { kind: this.#kind, offset: this.pageIndex * PAGE_SIZE, limit: PAGE_SIZE, include_count: true };
    const page = await listItems(board.id, { ...query, ...range, coerce_text: true });
    const pendingTasks = Object.entries(page.pending ?? {});
    const getBoardName = await loadBoardNames(pendingTasks.flatMap(([, task]) => task.waiting_for));
    const rows = [
      ...pendingTasks.map(([id, task]) => createPendingRow(board, id, task, getBoardName)),
      ...page.items.map((item) => createItemRow(board, item)),
    ];
    return () => this.#renderPage(rows, page.total_count, Boolean(query.search.trim() || query.filter));
  }

  /** @param {HTMLElement[]} rows @param {number} itemCount @param {boolean} isFiltered */
  #renderPage(rows, itemCount, isFiltered) {
    const pageCount = Math.max(1, Math.ceil(itemCount / PAGE_SIZE));
    if (this.pageIndex >= pageCount) return this.#showPage(pageCount - 1);
    const count = getElement(`${this.#kind}-count`);
    count.textContent = `(${itemCount.toLocaleString("en")}${isFiltered ? " matching" : ""})`;
    const pager = createPager(this.pageIndex, pageCount, (pageIndex) => {
      this.#showPage(pageIndex);
      count.scrollIntoView();
    });
    updateChildren(
      getElement(`${this.#kind}-list`),
      rows.length ? [...rows, ...pager] : [createParagraph("None", "empty")],
    );
  }

  /** @param {number} pageIndex */
  #showPage(pageIndex) {
    this.pageIndex = pageIndex;
    this.#onPageChange();
  }
}

/** @param {RowBoard} board @param {Item} item @param {HTMLElement[]} notes */
export function createItemRow(board, item, ...notes) {
  const counters = Object.entries(item.counters);
  const counts = counters.map(([name, value]) =>
    createParagraph(
      counters.length === 1 ? String(value) : formatField(name, value),
      value < 0 ? "count failure" : "count",
    ),
  );
  const row = createRow(formatTitle(item), [createFieldList(item), ...notes], ...counts, createActions(board, item));
  // The forms capture the whole item, of which the row shows only a part.
  return setKey(`${board.id}/${encodeJson(item)}`, row);
}

/** @param {RowBoard} board @param {string} id @param {PendingTask} task @param {(board: string) => string} getBoardName */
export function createPendingRow(board, id, task, getBoardName) {
  const [names, sources] = [task.missing_fields.map(isolateText), task.waiting_for.map(getBoardName)];
  const origin = sources.length ? `on ${sources.join(", ")}` : "before a delete that lost";
  const note = names.length
    ? `Pending: ${names.join(", ")} changed ${origin}, and the new value has not arrived.`
    : `Pending: this task may have been moved or deleted on ${sources.join(", ")}.`;
  return createItemRow(
    board,
    { id, fields: task.fields, counters: task.counters ?? {}, tags: task.tags },
    createParagraph(note, "message warning"),
  );
}

/** @param {Item} item */
function createFieldList(item) {
  const fields = Object.entries(item.fields).filter(
    ([name, value]) => name !== getTitleField(item) && typeof value !== "object",
  );
  const attachments = Object.entries(item.fields).flatMap(([name, value]) =>
    typeof value === "object" ? [createAttachmentButton(name, value)] : [],
  );
  const isLong = (/** @type {unknown} */ value) => Number(String(value).length > 40);
  fields.sort(([, left], [, right]) => isLong(left) - isLong(right));
  const texts = fields.slice(0, MAX_FIELD_COUNT).map(([name, value]) => formatField(name, value));
  if (fields.length > texts.length) texts.push(`and ${fields.length - texts.length} more`);
  return createElement(
    "div",
    { className: "field-list" },
    ...texts.map((text) => createParagraph(text)),
    ...attachments,
  );
}

/** @param {RowBoard} board @param {Item} item */
function createActions({ id, closed }, item) {
  if (closed) return createButton("History", () => openItemHistory(id, item));
  const actions = Object.keys(item.counters).length
    ? [
        createButton("Draw", () => openCountForm(id, item, "Draw")),
        createButton("Restock", () => openCountForm(id, item, "Restock")),
      ]
    : [createButton("Move", () => openMoveForm(id, item), { className: "primary" })];
  return createToolbar(
    ...actions,
    createButton("Edit", () => openEditForm(id, item)),
  );
}
