// The boards that the node knows of, and their names.

import { getJson } from "./api.js";
import { isolateText } from "./format.js";

/** @import {Board} from "./api.js" */

/** The ids in one request, which keeps its URL below 8 KiB. */
const MAX_QUERY_ID_COUNT = 400;

const collator = new Intl.Collator(undefined, { numeric: true });
/** @type {Map<string, Board>} */
let replicaSet = new Map();

/**
 * @param {{replicated_only?: boolean, search?: string, item?: string, ids?: string}} query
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

/** Returns those of the boards `ids` that the node knows of, by id. @param {(string | null | undefined)[]} ids */
export async function loadBoards(ids) {
  const remainingIds = [...new Set(ids)];
  const requests = [];
  while (remainingIds.length > 0) requests.push(listBoards({ ids: remainingIds.splice(0, MAX_QUERY_ID_COUNT).join() }));
  return indexBoards((await Promise.all(requests)).flat());
}

/** Returns a function that names each of `ids` for use in a sentence. @param {(string | null | undefined)[]} ids */
export async function loadBoardNames(ids) {
  const others = await loadBoards(ids.filter((id) => id && !replicaSet.has(id))).catch(() => indexBoards([]));
  return createBoardNamer(others);
}

/**
 * Returns a function that names one of `boards` or of the replica set. A name that several of them share is followed by the id.
 * @param {Map<string, Board>} boards
 */
export function createBoardNamer(boards) {
  const known = new Map([...replicaSet, ...boards]);
  const nameCounts = countNames(known.values());
  return (/** @type {string} */ id) => {
    const name = known.get(id)?.name ?? null;
    return name === null ? `board ${id}` : isolateText(name) + (nameCounts.get(name) === 1 ? "" : ` (${id})`);
  };
}

/** @param {Iterable<{name: string | null}>} entries */
export function countNames(entries) {
  /** @type {Map<string | null, number>} */
  const nameCounts = new Map();
  for (const { name } of entries) nameCounts.set(name, (nameCounts.get(name) ?? 0) + 1);
  return nameCounts;
}

/** Labels `boards`. A name that several of them share is followed by the id. @param {Board[]} boards */
export function labelBoards(boards) {
  const nameCounts = countNames(boards);
  return boards.map(({ id, name, state, closed, access_group: group }) => {
    const notes = [
      name !== null && nameCounts.get(name) !== 1 && id,
      group && `only ${isolateText(group)}`,
      state === "joining" && state,
      closed && "closed",
    ];
    const suffix = notes.filter(Boolean).join(", ");
    return { value: id, label: isolateText(name ?? id) + (suffix && ` (${suffix})`) };
  });
}

/** Says who can read `board`. @param {Board} board */
export function describeReaders({ id, name, access_group: group }) {
  return `${group ? `Only access group ${isolateText(group)}` : "Every device"} can read ${isolateText(name ?? id)}.`;
}

/** @param {Board[]} boards */
function indexBoards(boards) {
  return new Map(boards.map((board) => [board.id, board]));
}
