// Which devices show a change.

import { getJson } from "./api.js";
import { loadBoardNames } from "./directory.js";
import { createElement, createParagraph } from "./dom.js";
import { formatCount } from "./format.js";
import { createLoadingElement, Form } from "./forms.js";
import { getDeviceName, pairDevices } from "./status.js";

/** @import {Change} from "./history.js" */
/** @typedef {{shown: string[], unconfirmed: string[], shown_devices: number[], unconfirmed_devices: number[], tasks: {item: string, board: string}[], is_complete: boolean}} Holders */

/**
 * Lists the devices that store the tasks of `change` where they are now. Without a task, it lists those of its boards.
 * @param {Change} change @param {string | null} subject The only item to ask about, if `change` is from its history.
 */
export function openHolders({ transaction, ops }, subject) {
  /** @param {string | undefined} board @returns {Promise<Holders>} */
  const loadHolders = (board) => getJson(`v1/transactions/${transaction}/holders`, { board });
  const lastOperation = subject === null ? undefined : ops.at(-1);
  const writtenBoard = lastOperation?.to ?? lastOperation?.board;
  const content = createLoadingElement(async () => {
    const { tasks } = await loadHolders(writtenBoard);
    const selected = tasks.filter(({ item }) => subject === null || removeSuffix(item) === removeSuffix(subject));
    const boards = selected.length ? [...new Set(selected.map(({ board }) => board))] : [writtenBoard];
    const [getBoardName, lists] = await Promise.all([loadBoardNames(boards), Promise.all(boards.map(loadHolders))]);
    return boards.flatMap((board, index) => {
      const name = board ? getBoardName(board) : "one of its boards";
      const location = selected.length ? `${selected.length > 1 ? "A" : "The"} task is now on ${name}. ` : "";
      return describeHolders(lists[index], name, location);
    });
  });
  new Form(`Who has edit ${transaction}?`, [content]);
}

/** A task's id can gain or lose its suffix when the task moves. @param {string} id */
function removeSuffix(id) {
  return id.replace(/~[0-9a-f]{8}$/, "");
}

/** @param {Holders} holders @param {string} boardName @param {string} location */
function describeHolders(holders, boardName, location) {
  const lists = [
    pairDevices(holders.shown, holders.shown_devices),
    pairDevices(holders.unconfirmed, holders.unconfirmed_devices),
  ];
  const [devices, isComplete] = [lists.flat(), holders.is_complete];
  const [shown, unconfirmed] = lists.map((list) => list.map((device) => getDeviceName(device, devices)));
  const hasHolder = shown.length + unconfirmed.length > 0;
  const count = `${isComplete ? "" : "at least "}${formatCount(unconfirmed.length, "device")}`;
  const summary = hasHolder ? "These are the devices that have" : "No device has";
  return [
    createParagraph(`${location}${summary} reported storing ${boardName}.`),
    createSection(`Not confirmed: ${unconfirmed.length || (isComplete && hasHolder) ? count : "unknown"}`, unconfirmed),
    createSection(`Known to show it: ${formatCount(shown.length, "device")}`, shown),
    createParagraph(
      isComplete ? "" : "Devices that report to another archive, or that this one has forgotten, are not listed.",
      "message warning",
    ),
  ];
}

/** @param {string} title @param {string[]} names */
function createSection(title, names) {
  return createElement("section", {}, createElement("h3", {}, title), createParagraph(names.join(", ")));
}
