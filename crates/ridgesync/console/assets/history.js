// Who changed an item, and what a device changed.

import { getJson } from "./api.js";
import { countNames, loadBoardNames } from "./directory.js";
import { createButton, createParagraph, createRow } from "./dom.js";
import { formatField, formatTime, formatTitle, getTitleField, isolateText } from "./format.js";
import { createLoadingElement, Form } from "./forms.js";
import { openHolders } from "./holders.js";
import { getDeviceName, getStatus } from "./status.js";

/** @import {Item, Operation} from "./api.js" */
/**
 * @typedef {object} Change
 * @property {string} transaction
 * @property {number} device
 * @property {string | null} device_name
 * @property {number} changed_at_s
 * @property {Operation[]} ops
 * @property {Operation[]} [board_ops]
 * @property {Operation[]} other_ops
 * @property {number} other_op_count
 * @property {{op: Operation}[]} lost
 * @property {boolean} is_loss_undetermined
 */
/** @typedef {{changes: Change[], previous?: string | null, next?: string | null, is_complete: boolean}} ChangePage */
/** @typedef {(board: string) => string} BoardNamer */
/** @typedef {{getBoardName: BoardNamer, getItemName: (operation: Operation) => string}} Namers */

const PAGE_SIZE = 50;
/** A page looks up the titles of at most this many items, and names the others by their ids. */
const MAX_TITLE_COUNT = 200;
/** An id that the node or the console has generated. No two items have it. */
const GENERATED_ID_PATTERN = /^(i\d{18,}|[\da-f]{24})$/;

/** Lists the changes of `item`, the latest first. @param {string} board @param {Pick<Item, "id" | "fields">} item */
export function openItemHistory(board, item) {
  const list = createChangeList(item.id, async (before, exact) => {
    /** @type {ChangePage} */
    const page = await getJson(`v1/boards/${board}/item/history`, { id: item.id, limit: PAGE_SIZE, before, exact });
    return { ...page, changes: page.changes.toReversed(), next: page.previous };
  });
  new Form(`History of ${formatTitle(item)}`, [list]);
}

/**
 * Returns an element that lists the changes that `loadPage` returns, with a button for the next page.
 * @param {string | null} subject The item whose id the descriptions omit.
 * @param {(cursor: string | undefined, exact: boolean) => Promise<ChangePage>} loadPage
 * @param {string} [cursor]
 * @param {boolean} exact Whether the node searches for lost values without a bound.
 * @returns {HTMLElement}
 */
export function createChangeList(subject, loadPage, cursor, exact = false) {
  const list = createLoadingElement(async () => {
    const { changes, next, is_complete: isComplete } = await loadPage(cursor, exact);
    const operations = changes.flatMap(({ ops, other_ops }) => [...ops, ...other_ops]);
    const [getBoardName, getItemName] = await Promise.all([
      loadBoardNames(changes.flatMap(listChangedBoards)),
      loadItemNames(operations.filter(({ item }) => item !== subject)),
    ]);
    /** @type {HTMLElement[]} */
    const rows = changes.map((change) => createChangeRow(change, subject, { getBoardName, getItemName }));
    if (!exact && isComplete && changes.some((change) => change.is_loss_undetermined)) {
      const searchFurther = () => list.replaceWith(createChangeList(subject, loadPage, cursor, true));
      rows.unshift(createButton("Check all for lost values", searchFurther));
    }
    if (next) {
      const button = createButton("More", () => button.replaceWith(createChangeList(subject, loadPage, next)));
      return [...rows, button];
    }
    const ending = isComplete ? (rows.length ? "" : "No changes.") : "This device may lack some changes.";
    return [...rows, createParagraph(ending)];
  });
  return list;
}

/** @param {Change} change */
export function listChangedBoards(change) {
  return [...change.ops, ...(change.board_ops ?? []), ...change.other_ops].flatMap(({ board, to }) => [board, to]);
}

/**
 * Returns a function that names the item of each of `operations` by its title. A title that several items share is
 * followed by the id.
 * @param {Operation[]} operations
 */
export async function loadItemNames(operations) {
  const getKey = (/** @type {Operation} */ { board, item }) => `${board}/${item}`;
  const distinct = new Map(operations.filter(({ item }) => item !== "").map((entry) => [getKey(entry), entry]));
  const requests = [...distinct].slice(0, MAX_TITLE_COUNT).map(async ([key, { board, item }]) => {
    const name = formatTitle({ id: item, fields: await loadTitleFields(board, item).catch(() => ({})) });
    return { key, item, name };
  });
  const entries = await Promise.all(requests);
  const nameCounts = countNames(new Map(entries.map((entry) => [`${entry.item}/${entry.name}`, entry])).values());
  const names = new Map(
    entries.map(({ key, item, name }) => [key, nameCounts.get(name) === 1 ? name : `${name} (${isolateText(item)})`]),
  );
  return (/** @type {Operation} */ operation) => names.get(getKey(operation)) ?? isolateText(operation.item);
}

/**
 * Returns fields with the title of the item `id`, from its history if it has left `board`. Returns none if several items
 * may have had that id there, since an operation does not say which of them it changed.
 * @param {string} board @param {string} id @returns {Promise<Item["fields"]>}
 */
async function loadTitleFields(board, id) {
  /** @type {Item | null} */
  const item = await getJson(`v1/boards/${board}/item`, { id }).catch(() => null);
  const isGenerated = GENERATED_ID_PATTERN.test(id);
  if (item && isGenerated) return item.fields;
  /** @type {ChangePage} */
  const { changes, previous } = await getJson(`v1/boards/${board}/item/history`, { id, limit: PAGE_SIZE });
  const operations = changes.flatMap(({ ops }) => ops);
  const localOperations = operations.filter((operation) => [operation.board, operation.to].includes(board));
  const hasLaterArrival = localOperations.slice(1).some(({ op, to }) => op === "create" || to === board);
  if (!isGenerated && (previous || hasLaterArrival)) return {};
  const fields = item?.fields ?? Object.assign({}, ...operations.map((operation) => operation.fields));
  return fields[getTitleField({ fields })] ? fields : {};
}

/** Says what else the transaction of `change` did. @param {Change} change @param {Namers} namers */
export function describeOtherOperations(change, namers) {
  const texts = change.other_ops.map((operation) => describeOperation(operation, null, namers));
  if (change.other_op_count > texts.length) texts.push(`${change.other_op_count - texts.length} more`);
  return texts.length ? `In the same transaction: ${texts.join("; ")}.` : "";
}

/** @param {Change} change @param {string | null} subject @param {Namers} namers */
function createChangeRow(change, subject, namers) {
  /** @param {Operation} operation */
  const describe = (operation) => describeOperation(operation, subject, namers);
  const details = [
    ...[...change.ops, ...(change.board_ops ?? [])].map(describe),
    ...change.lost.map(({ op }) => createParagraph(`Lost to a concurrent edit: ${describe(op)}`, "message warning")),
    change.is_loss_undetermined ? "It is not known whether a value lost to a concurrent edit." : "",
    describeOtherOperations(change, namers),
  ];
  const showHolders = () => openHolders(change, subject);
  const buttons = getStatus()?.is_archive ? [createButton("Who has it?", showHolders)] : [];
  return createRow(`${getDeviceName(change)}, ${formatTime(change.changed_at_s)}`, details, ...buttons);
}

/** @param {Operation} operation @param {string | null} subject @param {Namers} namers */
function describeOperation(operation, subject, { getBoardName, getItemName }) {
  const { op, board, item, fields, counters, counter, delta = 0, to } = operation;
  const values = Object.entries({ ...fields, ...counters }).map(([name, value]) => formatField(name, value));
  const action = {
    create: () => ["created", ...values].join(", "),
    set: () => `set ${values.join(", ")}`,
    add: () => `${isolateText(String(counter))} ${delta < 0 ? delta : `+${delta}`}`,
    move: () => `moved from ${getBoardName(board)} to ${getBoardName(String(to))}`,
    delete: () => "deleted",
  }[op]();
  if (item === subject) return action;
  if (item === "") return `board ${getBoardName(board)}: ${action}`;
  return `${getItemName(operation)}${op === "move" ? "" : ` on ${getBoardName(board)}`}: ${action}`;
}
