// The outcomes of concurrent edits that a user should review.

import { getJson, hasErrorCode } from "./api.js";
import { findBoard, loadBoardNames } from "./directory.js";
import {
  createButton,
  createPager,
  createParagraph,
  createRow,
  createToolbar,
  getElement,
  setKey,
  updateChildren,
} from "./dom.js";
import { formatTime, isolateText } from "./format.js";
import { openWriteForm } from "./forms.js";
import { describeOtherOperations, listChangedBoards, loadItemNames, openItemHistory } from "./history.js";
import { getDeviceName, getStatus } from "./status.js";

/** @import {Change, Namers} from "./history.js" */
/** @typedef {{type: "superseded_move", superseded_to: string, winner: string | null, moved_at_s: number}} SupersededMove */
/** @typedef {{type: "negative_count", counter: string, value: number | bigint}} NegativeCount */
/** @typedef {{type: "duplicate_id", original: string}} DuplicateId */
/** @typedef {{type: "edit_after_close"}} EditAfterClose */
/** @typedef {{type: "ignored_import", fields: object, counters: object}} IgnoredImport */
/** @typedef {{id: string, board: string, item: string, title: string | null, cause?: Change}} ConflictBase */
/** @typedef {ConflictBase & (SupersededMove | NegativeCount | DuplicateId | EditAfterClose | IgnoredImport)} Conflict */

const PAGE_SIZE = 25;

export class ConflictView {
  #pageIndex = 0;
  #requestRefresh;
  #showItem;

  /** @param {() => void} requestRefresh @param {(board: string, item: string) => void} showItem */
  constructor(requestRefresh, showItem) {
    this.#requestRefresh = requestRefresh;
    this.#showItem = showItem;
  }

  /** Loads only the count while the view is hidden. */
  async refresh() {
    const view = getElement("conflicts-view");
    const query = view.hidden
      ? { limit: 0 }
      : { offset: this.#pageIndex * PAGE_SIZE, limit: PAGE_SIZE, include_causes: true };
    /** @type {{conflicts: Conflict[], total_count: number}} */
    const { conflicts, total_count: totalCount } = await getJson("v1/conflicts", query);
    getElement("conflicts-tab").textContent = totalCount ? `Conflicts (${totalCount})` : "Conflicts";
    if (query.limit === 0) return;
    const pageCount = Math.max(1, Math.ceil(totalCount / PAGE_SIZE));
    if (this.#pageIndex >= pageCount) return this.#showPage(pageCount - 1);
    const [getBoardName, getItemName] = await Promise.all([
      loadBoardNames(conflicts.flatMap(listNamedBoards)),
      loadItemNames(conflicts.flatMap(({ cause }) => cause?.other_ops ?? [])),
    ]);
    const rows = conflicts.map((conflict) => this.#createRow(conflict, { getBoardName, getItemName }));
    if (totalCount === 0) rows.push(createParagraph("No conflicts on this device's boards.", "empty"));
    updateChildren(view, [...rows, ...createPager(this.#pageIndex, pageCount, (index) => this.#showPage(index))]);
  }

  /** @param {number} pageIndex */
  #showPage(pageIndex) {
    this.#pageIndex = pageIndex;
    this.#requestRefresh();
  }

  /** @param {Conflict} conflict @param {Namers} namers */
  #createRow(conflict, namers) {
    const title = conflict.title ?? conflict.item;
    const details = describeConflict(conflict, namers);
    const board = conflict.type === "superseded_move" ? conflict.winner : conflict.board;
    const toolbar = createToolbar(
      createButton("History", () => openItemHistory(conflict.board, { id: conflict.item, fields: { title } })),
      createButton("Accept", () => openAcceptForm(conflict, isolateText(title), details)),
    );
    if (board && findBoard(board)?.state === "active")
      toolbar.prepend(createButton("Show", () => this.#showItem(board, conflict.item)));
    return setKey(`${conflict.id}/${board}`, createRow(isolateText(title), details, toolbar));
  }
}

/** @param {Conflict} conflict @param {string} title @param {string[]} details */
function openAcceptForm({ id }, title, details) {
  const texts = [...details, "Accepting changes no item. It removes this entry, also on the other devices."];
  openWriteForm(
    `Accept the outcome for ${title}`,
    texts.map((text) => createParagraph(text)),
    "Accept",
    (form) =>
      form
        .sendWrite({
          method: "POST",
          path: "v1/conflicts/accept",
          body: { conflicts: [id] },
          description: `acceptance of the conflict of ${title}`,
        })
        .catch((error) => {
          if (!hasErrorCode(error, "not_found")) throw error;
          throw new Error(
            "The item has changed since this form opened, and nothing was accepted. Close the form and check the list.",
          );
        }),
  );
}

/** @param {Conflict} conflict */
function listNamedBoards(conflict) {
  const destinations = conflict.type === "superseded_move" ? [conflict.superseded_to, conflict.winner] : [];
  return [conflict.board, ...destinations, ...(conflict.cause ? listChangedBoards(conflict.cause) : [])];
}

/** @param {Conflict} conflict @param {Namers} namers */
function describeConflict(conflict, namers) {
  const { getBoardName } = namers;
  const board = getBoardName(conflict.board);
  switch (conflict.type) {
    case "negative_count":
      return [`Overdrawn: ${isolateText(conflict.counter)} is ${conflict.value} on ${board}.`];
    case "duplicate_id": {
      const hasMerged = conflict.original === conflict.item;
      const outcome = hasMerged ? "They have merged, and the history has both." : "Both are kept.";
      return [`Two items with the id ${isolateText(conflict.original)} met on ${board}. ${outcome}`];
    }
    case "edit_after_close":
      return [`Changed on ${board} by an edit that arrived after the board was closed. The edit is kept.`];
    case "ignored_import": {
      const entries = [...Object.entries(conflict.fields), ...Object.entries(conflict.counters)];
      const values = entries.map(([name, value]) => `${isolateText(name)}: ${isolateText(value)}`);
      return [`An import was ignored, because the item existed on ${board}.`, `Left out: ${values.join(", ")}.`];
    }
    case "superseded_move": {
      const { cause, superseded_to: destination, winner } = conflict;
      const author = cause ? `by ${getDeviceName(cause)}` : "by a device that this one's history does not name";
      const effects = cause ? describeOtherOperations(cause, namers) : "Supplies may have been drawn with it.";
      return [
        `A move to ${getBoardName(destination)} lost to ${winner ? `a move to ${getBoardName(winner)}` : "a deletion"}.`,
        `Moved ${author}, ${formatTime(conflict.moved_at_s)}.`,
        effects && `${effects} That still counts.`,
        cause && !getStatus()?.is_archive ? "Draws on boards that this device does not store are not listed." : "",
      ];
    }
  }
}
