// The form of a board's assignment: the other boards that its followers store.

import { getJson, requestJson } from "./api.js";
import { createCheckbox, createChecklist } from "./controls.js";
import { labelBoards, listBoards, loadBoards } from "./directory.js";
import { createElement, createParagraph, formatError } from "./dom.js";
import { isolateText } from "./format.js";
import { openWriteForm } from "./forms.js";
import { getStatus } from "./status.js";

/** @import {Board} from "./api.js" */

/** Writes only the boards that the user has checked or unchecked. @param {Board} board */
export function openAssignmentForm(board) {
  const name = isolateText(board.name ?? board.id);
  const hint = createParagraph("Loading…");
  const follows = createCheckbox("This tablet follows it");
  const findChoices = async (/** @type {string} */ search) =>
    labelBoards((await listBoards({ search })).filter(({ id, closed }) => id !== board.id && !closed));
  const pickerContainer = createElement("div", {});
  follows.element.hidden = true;

  const loadAssignment = async () => {
    /** @type {{assignments: {boards: string[], is_followed: boolean}[]}} */
    const { assignments } = await getJson("v1/assignments", { board: board.id });
    const assignment = assignments.at(0) ?? { boards: [], is_followed: false };
    const known = await loadBoards(assignment.boards);
    // A checklist that was created earlier would list the assigned boards as unchecked until its next search ends.
    const picker = createChecklist("Search: Board", findChoices, "No other board matches.");
    for (const choice of labelBoards([...known.values()])) picker.chosen.set(choice.value, choice);
    pickerContainer.append(picker.element);
    follows.input.checked = assignment.is_followed;
    follows.element.hidden = Boolean(getStatus()?.is_archive);
    hint.textContent = `Each tablet that follows ${name} joins the checked boards, and leaves those that you uncheck, at its next sync.`;
    return { shown: assignment, picker };
  };
  const loading = loadAssignment();
  loading.catch((error) => Object.assign(hint, { textContent: formatError(error) }));

  openWriteForm(`Assignment of ${name}`, [hint, follows.element, pickerContainer], "Save", async (form) => {
    const { shown, picker } = await loading;
    // This request is idempotent, so it needs no `request_id`.
    if (follows.input.checked !== shown.is_followed) {
      await requestJson("PATCH", "v1/assignments", { [follows.input.checked ? "follow" : "unfollow"]: [board.id] });
      shown.is_followed = follows.input.checked;
    }
    const add = [...picker.chosen.keys()].filter((id) => !shown.boards.includes(id));
    const remove = shown.boards.filter((id) => !picker.chosen.has(id));
    if (add.length + remove.length === 0) return;
    const path = `v1/boards/${board.id}/assignment`;
    await form.sendWrite({ method: "PATCH", path, body: { add, remove }, description: `assignment of ${name}` });
  });
}
