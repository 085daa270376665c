// Superseded moves and counts below zero.

import { requestJson } from "./api.js";
import { createButton, createParagraph, createRow, getElement, setKey, updateChildren } from "./dom.js";

/** @typedef {{type: "superseded_move", superseded_to: string, winner: string | null}} SupersededMove */
/** @typedef {{type: "negative_count", counter: string, value: number | bigint}} NegativeCount */
/** @typedef {{board: string, item: string, title: string | null} & (SupersededMove | NegativeCount)} Conflict */

const MAX_CONFLICT_COUNT = 200;

/**
 * @param {(board: string) => string} getBoardName
 * @param {(board: string) => boolean} isActive
 * @param {(board: string, item: string) => void} showItem
 */
export async function refreshConflicts(getBoardName, isActive, showItem) {
  /** @type {{conflicts: Conflict[], total_count: number}} */
  const { conflicts, total_count: totalCount } = await requestJson("GET", `v1/conflicts?limit=${MAX_CONFLICT_COUNT}`);
  const rows = conflicts.map((conflict) => {
    const board = conflict.type === "superseded_move" ? conflict.winner : conflict.board;
    const buttons = board && isActive(board) ? [createButton("Show", () => showItem(board, conflict.item))] : [];
    const row = createRow(conflict.title ?? conflict.item, describeConflict(conflict, getBoardName), ...buttons);
    return setKey(`${board}/${conflict.item}`, row);
  });
  if (totalCount === 0) rows.push(createParagraph("No conflicts on this device's boards.", "empty"));
  if (totalCount > conflicts.length)
    rows.push(createParagraph(`${totalCount - conflicts.length} more are not listed.`, "empty"));
  updateChildren(getElement("conflicts-view"), rows);
  getElement("conflicts-tab").textContent = totalCount ? `Conflicts (${totalCount})` : "Conflicts";
}

/** @param {Conflict} conflict @param {(board: string) => string} getBoardName */
function describeConflict(conflict, getBoardName) {
  if (conflict.type === "negative_count")
    return `Overdrawn: ${conflict.counter} is ${conflict.value} on ${getBoardName(conflict.board)}.`;
  const winner = conflict.winner ? `a move to ${getBoardName(conflict.winner)}` : "a deletion";
  return `A move to ${getBoardName(conflict.superseded_to)} lost to ${winner}. Any supplies drawn with it stay drawn.`;
}
