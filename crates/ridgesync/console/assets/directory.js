// The boards that the node knows of, and their names.

import { getJson } from "./api.js";
import { isolateText } from "./format.js";

/** @import {Board} from "./api.js" */

/** The whole directory can have 20,000 boards, so it is loaded only for a missing name, and kept this long. */
const DIRECTORY_LIFETIME_MS = 10_000;

const collator = new Intl.Collator(undefined, { numeric: true });
/** @type {Map<string, Board>} */
let replicaSet = new Map();
let directory = { loadedAtMs: -Infinity, boards: Promise.resolve(replicaSet) };

/**
 * @param {{replicated_only?: boolean, search?: string, item?: string}} query
 * @returns {Promise<Board[]>} sorted by name
 */
export async function listBoards(query) {
  /** @type {{boards: Board[]}} */
  const { boards } = await getJson("v1/boards", query);
  return boards.sort((left, right) => collator.compare(left.name ?? left.id, right.name ?? right.id));
}

/** Returns the active and joining boards, and keeps them for `findBoard`. */
export async function loadReplicaSet() {
  const boards = await listBoards({ replicated_only: true });
  replicaSet = indexBoards(boards);
  return boards;
}

/** Returns a board of the replica set, as last loaded. @param {string} id */
export function findBoard(id) {
  return replicaSet.get(id);
}

/** Returns a function that names each of `ids` for use in a sentence. @param {(string | null | undefined)[]} ids */
export async function loadBoardNames(ids) {
  const isComplete = ids.every((id) => !id || replicaSet.has(id));
  if (!isComplete && performance.now() - directory.loadedAtMs > DIRECTORY_LIFETIME_MS) {
    directory = { loadedAtMs: performance.now(), boards: listBoards({}).then(indexBoards, () => new Map()) };
  }
  const others = isComplete ? replicaSet : await directory.boards;
  return (/** @type {string} */ id) => isolateText((replicaSet.get(id) ?? others.get(id))?.name ?? `board ${id}`);
}

/** Labels `boards`. A name that several of them share is followed by the id. @param {Board[]} boards */
export function labelBoards(boards) {
  /** @type {Map<string | null, number>} */
  const nameCounts = new Map();
  for (const { name } of boards) nameCounts.set(name, (nameCounts.get(name) ?? 0) + 1);
  return boards.map(({ id, name, state, closed }) => {
    const notes = [name !== null && nameCounts.get(name) !== 1 && id, state === "joining" && state, closed && "closed"];
    const suffix = notes.filter(Boolean).join(", ");
    return { value: id, label: isolateText(name ?? id) + (suffix && ` (${suffix})`) };
  });
}

/** @param {Board[]} boards */
function indexBoards(boards) {
  return new Map(boards.map((board) => [board.id, board]));
}
