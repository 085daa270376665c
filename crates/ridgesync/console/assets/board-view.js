// The board list and the selected board.

import { openAssignmentForm } from "./assignment-form.js";
import {
  openBoardSettingsForm,
  openCreateBoardForm,
  openJoinForm,
  openLeaveForm,
  reportForbiddenBoard,
} from "./board-forms.js";
import { findBoard, labelBoards, listBoards, loadReplicaSet } from "./directory.js";
import { createButton, createParagraph, getElement, getInput, setKey, updateChildren } from "./dom.js";
import { describeSelection, openFilterForm } from "./filter-form.js";
import { formatAge, formatCount, getNodeTimeS, isolateText } from "./format.js";
import { openCreateForm } from "./item-forms.js";
import { ItemList } from "./item-list.js";
import { addNoticeControl, showNotice } from "./notices.js";
import { getStatus } from "./status.js";

/** @import {Board} from "./api.js" */
/** @import {Selection} from "./filter-form.js" */

const MAX_LISTED_BOARD_COUNT = 1000;
const SELECTION_KEY = "ridgesync-board";
/** The age from which a board's age is shown as a warning. */
const STALE_AGE_S = 3600;

export class BoardView {
  #selectedId = localStorage.getItem(SELECTION_KEY) ?? "";
  /** @type {Board[]} The boards that match the board search. */
  #listedBoards = [];
  /** @type {Selection} */
  #selection = {};
  #lists = /** @type {const} */ (["task", "supply"]).map((kind) => new ItemList(kind, () => this.#navigate()));
  /** Increases when the user navigates, which invalidates the responses to earlier requests. */
  /** The last selected board that was active. */
  #activeId = "";
  #navigationCount = 0;
  #requestRefresh;

  /** @param {() => void} requestRefresh */
  constructor(requestRefresh) {
    this.#requestRefresh = requestRefresh;
    getElement("board-filter").oninput = () => this.#navigate();
    getElement("item-filter").oninput = () => this.#selectItems(this.#selection);
    getElement("clear-selection").onclick = () => this.#selectItems({});
    getElement("create-board").onclick = () => openCreateBoardForm((id) => this.selectBoard(id));
    getElement("join-board").onclick = () => openJoinForm((id) => this.selectBoard(id));
  }

  /** @param {string} id @param {string} search */
  selectBoard(id, search = "") {
    this.#selectedId = id;
    localStorage.setItem(SELECTION_KEY, id);
    getInput("item-filter").value = search;
    this.#renderBoardList();
    this.#renderHeading(findBoard(id), "Loading");
    getElement("board-content").hidden = true;
    this.#selectItems({});
  }

  async refresh() {
    const [navigationCount, search] = [this.#navigationCount, getInput("board-filter").value];
    const boards = await loadReplicaSet();
    const board = findBoard(this.#selectedId) ?? boards.at(0);
    const query = { ...this.#selection, search: getInput("item-filter").value };
    const [listedBoards, ...renderers] = await Promise.all([
      search.trim() ? listBoards({ replicated_only: true, search }) : boards,
      ...(board?.state === "active" ? this.#lists.map((list) => list.loadPage(board, query)) : []),
    ]);
    if (navigationCount !== this.#navigationCount) return;

    this.#listedBoards = listedBoards;
    if (this.#selectedId && this.#selectedId !== board?.id) reportClosing(this.#selectedId, this.#activeId);
    if (board?.state === "active") this.#activeId = board.id;
    if (this.#selectedId !== (board?.id ?? "")) return this.selectBoard(board?.id ?? "");
    this.#renderBoardList();
    this.#renderHeading(board, "No boards");
    if (!board) getElement("board-message").textContent = "Join the boards of another device, or create a board.";
    getElement("board-content").hidden = board?.state !== "active";
    for (const render of renderers) render();
  }

  /** Updates what depends on the status, which is loaded separately. */
  renderBoardState() {
    const board = findBoard(this.#selectedId);
    if (board) this.#renderHeading(board, "");
  }

  /** @param {Selection} selection */
  #selectItems(selection) {
    this.#selection = selection;
    getElement("selection-text").textContent = describeSelection(selection);
    getElement("selection").hidden = describeSelection(selection) === "";
    for (const list of this.#lists) list.pageIndex = 0;
    this.#navigate();
  }

  #navigate() {
    this.#navigationCount += 1;
    this.#requestRefresh();
  }

  #renderBoardList() {
    const matches = labelBoards(this.#listedBoards);
    const children = matches.slice(0, MAX_LISTED_BOARD_COUNT).map(({ value, label }) => {
      const ariaCurrent = String(value === this.#selectedId);
      return setKey(
        value,
        createButton(label, () => this.selectBoard(value), { ariaCurrent }),
      );
    });
    if (matches.length > children.length)
      children.push(createParagraph(`Search to find ${matches.length - children.length} more.`));
    updateChildren(getElement("board-list"), children);
  }

  /**
   * Binds each button to the board whose name is shown, so that a form never acts on another.
   * @param {Board | undefined} board @param {string} placeholder The heading without a board.
   */
  #renderHeading(board, placeholder) {
    getElement("board-name").textContent = board ? (board.name ?? board.id) : placeholder;
    getElement("board-actions").hidden = !board;
    Object.assign(getElement("board-message"), board ? describeBoard(board) : { className: "", textContent: "" });
    if (!board) return;
    /** @param {string} id @param {unknown} isShown @param {() => void} onclick */
    const bindButton = (id, isShown, onclick) => Object.assign(getElement(id), { hidden: !isShown, onclick });
    /** @param {string} item */
    const offerItem = (item) =>
      addNoticeControl(
        "write",
        createButton("Show", () => this.selectBoard(board.id, item)),
      );
    bindButton("leave-board", !getStatus()?.is_archive, () => openLeaveForm(board));
    bindButton("edit-board", board.state === "active", () => openBoardSettingsForm(board));
    bindButton("edit-assignment", board.state === "active" && !board.closed, () => openAssignmentForm(board));
    bindButton("create-task", !board.closed, () => openCreateForm(board.id, "task", offerItem));
    bindButton("create-supply", !board.closed, () => openCreateForm(board.id, "supply", offerItem));
    bindButton("select-items", true, () =>
      openFilterForm(board.id, this.#selection, (next) => this.#selectItems(next)),
    );
  }
}

/** Says why the board `id` has disappeared, if it was closed or its grant was withdrawn. @param {string} id @param {string} activeId */
async function reportClosing(id, activeId) {
  const board = (await listBoards({ ids: id }).catch(() => [])).at(0);
  if (board?.is_forbidden) reportForbiddenBoard(board, id === activeId);
  else if (board?.closed)
    showNotice("board", `${isolateText(board.name ?? id)} was closed, and has left this device.`, "warning");
}

/** Says how old `board` is, and what it waits for. @param {Board} board */
function describeBoard(board) {
  if (board.state === "joining") {
    const hint = board.name === null ? " No device met so far knows this id. If it is mistyped, leave the board." : "";
    const textContent = `Joining. The board appears after a sync with a device that has its data.${hint}`;
    return { className: "message warning", textContent };
  }
  const status = getStatus();
  const heldBackCount = status?.held_back_counts[board.id] ?? 0;
  const timeS = board.current_as_of_s && (status?.archive_disconnected_since_s ?? board.current_as_of_s);
  const sentences = [
    board.closed && "Closed.",
    board.access_group && `Restricted to ${isolateText(board.access_group)}.`,
    timeS === null
      ? "Age unknown: never compared with an archive, or a clock is wrong."
      : `Has everything that an archive had ${formatAge(timeS)}.`,
    heldBackCount > 0 && `${formatCount(heldBackCount, "edit")} held back until earlier ones arrive.`,
  ];
  const isStale = heldBackCount > 0 || timeS === null || getNodeTimeS() - timeS >= STALE_AGE_S;
  return { className: isStale ? "message warning" : "", textContent: sentences.filter(Boolean).join(" ") };
}
