// Superseded moves and counts below zero.

import { requestJson } from "./api.js";
import { createButton, createParagraph, createRow, getElement, setKey, updateChildren } from "./dom.js";

/** @typedef {{type: "superseded_move", superseded_to: string, winner: string | null}} SupersededMove */
/** @typedef {{type: "negative_count", counter: string, value: number | bigint}} NegativeCount */
/** @typedef {{board: string, item: string, title: string | null} & (SupersededMove | NegativeCount)} Conflict */

const MAX_CONFLICT_COUNT = 200;

/**
 * @param {(board: string) => string} getBoardName
 * @param {(board: string, item: string) => void} showItem
 */
export async function refreshConflicts(getBoardName, showItem) {
  /** @type {{conflicts: Conflict[], total_count: number}} */
  const { conflicts, total_count: totalCount } = await requestJson("GET", `v1/conflicts?limit=${MAX_CONFLICT_COUNT}`);
  const rows = conflicts.map((conflict) => {
    const button = createButton("Show", () => showItem(conflict.board, conflict.item));
    const title = `${conflict.title ?? conflict.item} (${getBoardName(conflict.board)})`;
    const row = createRow(title, describeConflict(conflict, getBoardName), button);
    return setKey(`${conflict.board}/${conflict.item}`, row);
  });
  if (totalCount === 0) rows.push(createParagraph("No conflicts on this device's boards.", "empty"));
  if (totalCount > conflicts.length)
    rows.push(createParagraph(`${totalCount - conflicts.length} more are not listed.`, "empty"));
  updateChildren(getElement("conflicts-view"), rows);
  getElement("conflicts-tab").textContent = totalCount ? `Conflicts (${totalCount})` : "Conflicts";
}

/** @param {Conflict} conflict @param {(board: string) => string} getBoardName */
function describeConflict(conflict, getBoardName) {
  if (conflict.type === "negative_count") return `Overdrawn: ${conflict.counter} is ${conflict.value}.`;
  const winner = conflict.winner ? `a move to ${getBoardName(conflict.winner)}` : "a deletion";
  return `A move to ${getBoardName(conflict.superseded_to)} lost to ${winner}. Any supplies drawn with it stay drawn.`;
}
