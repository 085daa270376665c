// The board list and the selected board, one page of tasks and one of supplies at a time.

import { listBoards, listItems, requestJson } from "./api.js";
import {
  createButton,
  createElement,
  createParagraph,
  createRow,
  getElement,
  getInput,
  setKey,
  updateChildren,
} from "./dom.js";
import { formatFields, formatTitle, labelBoards } from "./format.js";
import { createField, createPicker, openForm } from "./forms.js";
import { openCountForm, openCreateForm, openEditForm, openMoveForm } from "./item-forms.js";

/** @import {Board, Item, ItemPage} from "./api.js" */
/** @typedef {"task" | "supply"} ItemKind */

const PAGE_SIZE = 25;
const MAX_LISTED_BOARD_COUNT = 1000;
const SELECTION_KEY = "ridgesync-board";

export class BoardView {
  /** @type {Board[]} The replica set. */
  boards = [];
  selectedId = localStorage.getItem(SELECTION_KEY) ?? "";
  /** @type {Record<ItemKind, string[]>} The `after` parameter of each page from the second to the current. */
  #pageStarts = { task: [], supply: [] };
  /** Increases when the user navigates, which invalidates the responses to earlier requests. */
  #navigationCount = 0;
  #requestRefresh;

  /** @param {() => void} requestRefresh */
  constructor(requestRefresh) {
    this.#requestRefresh = requestRefresh;
    getElement("board-filter").oninput = () => this.#renderBoardList();
    getElement("item-filter").oninput = () => this.#showPages({ task: [], supply: [] });
    getElement("create-board").onclick = () => this.#openCreateBoardForm();
    getElement("join-board").onclick = () => this.#openJoinForm();
    getElement("leave-board").onclick = () => this.#openLeaveForm();
    getElement("create-task").onclick = () => openCreateForm(this.selectedId, "task");
    getElement("create-supply").onclick = () => openCreateForm(this.selectedId, "supply");
  }

  /** @param {string} id @param {string} search */
  selectBoard(id, search = "") {
    this.selectedId = id;
    localStorage.setItem(SELECTION_KEY, id);
    getInput("item-filter").value = search;
    getElement("board-content").hidden = true;
    this.#renderBoardList();
    this.#showPages({ task: [], supply: [] });
  }

  async refresh() {
    const navigationCount = this.#navigationCount;
    const boards = await listBoards(true);
    const board = boards.find(({ id }) => id === this.selectedId) ?? boards.at(0);
    const isActive = board?.state === "active";
    const pages = isActive
      ? await Promise.all([this.#loadPage(board.id, "task"), this.#loadPage(board.id, "supply")])
      : null;
    if (navigationCount !== this.#navigationCount) return;

    this.boards = boards;
    if (this.selectedId !== (board?.id ?? "")) return this.selectBoard(board?.id ?? "");
    this.#renderBoardList();
    getElement("board-name").textContent = board ? (board.name ?? board.id) : "No boards";
    getElement("leave-board").hidden = !board;
    getElement("board-content").hidden = !isActive;
    const hint = board
      ? "Joining. The board appears after a sync with a device that has its data."
      : "Create a board, or sync and then join one.";
    getElement("board-message").textContent = isActive ? "" : hint;
    if (pages) {
      this.#renderPage("task", pages[0]);
      this.#renderPage("supply", pages[1]);
    }
  }

  /** @param {Record<ItemKind, string[]>} pageStarts */
  #showPages(pageStarts) {
    this.#pageStarts = pageStarts;
    this.#navigationCount += 1;
    this.#requestRefresh();
  }

  /** @param {string} board @param {ItemKind} kind */
  #loadPage(board, kind) {
    const after = this.#pageStarts[kind].at(-1);
    const query = { kind, search: getInput("item-filter").value, limit: String(PAGE_SIZE) };
    return listItems(board, after === undefined ? query : { ...query, after });
  }

  #renderBoardList() {
    const matches = labelBoards(this.boards, getInput("board-filter").value);
    const children = matches.slice(0, MAX_LISTED_BOARD_COUNT).map(({ value, label, state }) => {
      const text = state === "joining" ? `${label} (joining)` : label;
      return setKey(
        value,
        createButton(text, () => this.selectBoard(value), { ariaCurrent: String(value === this.selectedId) }),
      );
    });
    if (matches.length > children.length)
      children.push(createParagraph(`Search to find ${matches.length - children.length} more.`));
    updateChildren(getElement("board-list"), children);
  }

  /** @param {ItemKind} kind @param {ItemPage} page */
  #renderPage(kind, { items, next }) {
    const starts = this.#pageStarts[kind];
    const children = items.map((item) => this.#createItemRow(this.selectedId, kind, item));
    if (items.length === 0) children.push(createParagraph("None", "empty"));
    if (next !== null || starts.length > 0) {
      /** @param {string[]} newStarts */
      const showPage = (newStarts) => {
        this.#showPages({ ...this.#pageStarts, [kind]: newStarts });
        getElement(`${kind}-list`).previousElementSibling?.scrollIntoView();
      };
      const previousButton = createButton("Previous", () => showPage(starts.slice(0, -1)), {
        disabled: starts.length === 0,
      });
      const nextButton = createButton("Next", () => showPage([...starts, next ?? ""]), { disabled: next === null });
      const pager = createElement(
        "div",
        { className: "toolbar pager" },
        previousButton,
        `Page ${starts.length + 1}`,
        nextButton,
      );
      children.push(setKey(JSON.stringify([starts, next]), pager));
    }
    updateChildren(getElement(`${kind}-list`), children);
  }

  /** @param {string} board @param {ItemKind} kind @param {Item} item */
  #createItemRow(board, kind, item) {
    const counters = Object.entries(item.counters);
    const counts = counters.map(([name, value]) =>
      createParagraph(
        counters.length === 1 ? String(value) : `${name}: ${value}`,
        value < 0 ? "count failure" : "count",
      ),
    );
    const actions =
      kind === "task"
        ? [createButton("Move", () => openMoveForm(board, item, this.boards), { className: "primary" })]
        : [
            createButton("Draw", () => openCountForm(board, item, "Draw")),
            createButton("Restock", () => openCountForm(board, item, "Restock")),
          ];
    const editButton = createButton("Edit", () => openEditForm(board, item));
    const toolbar = createElement("div", { className: "toolbar" }, ...actions, editButton);
    const row = createRow(formatTitle(item), formatFields(item), ...counts, toolbar);
    return setKey(`${board}/${item.id}`, row);
  }

  #openCreateBoardForm() {
    const name = createField("Name");
    openForm("New board", "Create", [name.element], async () => {
      /** @type {{id: string}} */
      const { id } = await requestJson("POST", "v1/boards", { name: name.input.value });
      this.selectBoard(id);
    });
  }

  #openJoinForm() {
    const directory = listBoards(false);
    const picker = createPicker("Board", async (search) => {
      const matches = labelBoards(await directory, search).filter(({ state }) => state === "absent");
      const isUnknownId = matches.length === 0 && /^[0-9a-f]{16}$/i.test(search.trim());
      return isUnknownId ? [{ value: search.trim().toLowerCase(), label: search }] : matches;
    });
    const hint = createParagraph("Search by name, or enter the id of a board that is not listed yet.");
    openForm("Join a board", "Join", [picker.element, hint], async () => {
      await requestJson("PATCH", "v1/replica-set", { join: [picker.select.value] });
      this.selectBoard(picker.select.value);
    });
  }

  #openLeaveForm() {
    const id = this.selectedId;
    const warning = createParagraph(
      "The board disappears from this device until you join it again and sync. Your edits still reach the other devices.",
    );
    openForm(`Leave ${getElement("board-name").textContent}`, "Leave", [warning], async () => {
      await requestJson("PATCH", "v1/replica-set", { leave: [id] });
    });
  }
}
