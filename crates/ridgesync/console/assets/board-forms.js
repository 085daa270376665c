// Forms that create, join, leave, rename and close boards.

import { listOpenAlerts } from "./alerts.js";
import { getJson, isOutcomeUnknown, isStaleWrite, requestJson } from "./api.js";
import {
  createCheckbox,
  createChecklist,
  createNameField,
  createOption,
  createPair,
  createSelect,
} from "./controls.js";
import { labelBoards, listBoards } from "./directory.js";
import { createButton, createParagraph, formatError } from "./dom.js";
import { formatCount, isolateText } from "./format.js";
import { Form, openWriteForm } from "./forms.js";
import { showNotice } from "./notices.js";
import { getStatus } from "./status.js";
import { createAddressField, downloadBoards, runSync } from "./sync.js";

/** @import {Board} from "./api.js" */

/** @param {(board: string) => void} onCreated */
export function openCreateBoardForm(onCreated) {
  const name = createNameField("Name");
  const group = createAccessGroupSelect();
  openWriteForm("New board", [name.element, group.element], "Create", async (form) => {
    const body = { name: name.input.value.trim(), access_group: group.select.value || undefined };
    const description = `new board ${isolateText(body.name)}`;
    onCreated(await form.sendWrite({ method: "POST", path: "v1/boards", body, description }));
  });
}

/** Offers the groups whose grant this device has. It is hidden without any. */
function createAccessGroupSelect() {
  const group = createSelect("Who can use it", [{ value: "", label: "Every device" }]);
  group.element.hidden = true;
  const showGroups = (/** @type {{access_groups: {name: string, is_granted: boolean}[]}} */ { access_groups }) => {
    for (const { name } of access_groups.filter(({ is_granted }) => is_granted)) {
      group.select.append(createOption({ value: name, label: `Only access group ${isolateText(name)}` }));
      group.element.hidden = false;
    }
  };
  // If the node does not answer, creating the board fails too.
  getJson("v1/access-groups").then(showGroups, () => {});
  return group;
}

/** Renames, closes or reopens `board`. Writes only what the user changed, over what the user has seen. @param {Board} board */
export function openBoardSettingsForm(board) {
  const name = createNameField("Name", board.name ?? "");
  let initialName = name.input.value;
  const closed = createCheckbox("Closed", { checked: board.closed });
  const hint = createParagraph(
    "A closed board takes no edits. Archives keep it, and each tablet removes it once an archive has its edits.",
  );
  /** Takes over the stored properties that the user has not changed, and returns what the user should do. */
  const reloadBoard = async () => {
    const [current] = await listBoards({ ids: board.id });
    if (closed.input.checked === board.closed) closed.input.checked = current.closed;
    const typedName = name.input.value === initialName ? null : name.input.value;
    // An input removes line breaks, so `initialName` is what it displays.
    name.input.value = current.name ?? "";
    [board, initialName] = [current, name.input.value];
    name.input.value = typedName ?? initialName;
    return `The board changed while you were editing: it is named ${getName(board)}, and is ${board.closed ? "closed" : "open"}. Check that, then save again.`;
  };
  openWriteForm(`Rename or close ${getName(board)}`, [name.element, closed.element, hint], "Save", async (form) => {
    const body = {
      name: name.input.value === initialName ? undefined : name.input.value.trim(),
      closed: closed.input.checked === board.closed ? undefined : closed.input.checked,
    };
    if (body.name === undefined && body.closed === undefined) return;
    const description = `${isolateText(name.input.value.trim())}, ${closed.input.checked ? "closed" : "open"}`;
    const query = new URLSearchParams({ if_closed: String(board.closed) });
    if (board.name !== null) query.set("if_name", board.name);
    const path = `v1/boards/${board.id}?${query}`;
    try {
      await form.sendWrite({ method: "PATCH", path, body, description: `board ${description}` });
    } catch (error) {
      throw isStaleWrite(error) ? new Error(await reloadBoard()) : error;
    }
  });
}

/** @param {Board} board */
export function openLeaveForm(board) {
  const warning = createParagraph(
    "The board disappears from this device until you join it again and sync. Your edits still reach the other devices.",
  );
  const alertWarning = createParagraph("", "message warning");
  const reportedIds = new Set();
  /** Returns whether the board has an unacknowledged alert that the form had not reported. */
  const reportAlerts = async () => {
    const alerts = (await listOpenAlerts()).filter(({ boards }) => boards.includes(board.id));
    const hasUnreported = alerts.some(({ id }) => !reportedIds.has(id));
    for (const { id } of alerts) reportedIds.add(id);
    alertWarning.textContent = alerts.length
      ? `This board has ${formatCount(alerts.length, "unacknowledged alert")}. Leaving removes an alert, unless it is also for another board of this device.`
      : "";
    return hasUnreported;
  };
  // After a failure, the submission reports them.
  reportAlerts().catch(() => {});
  new Form(`Leave ${getName(board)}`, [warning, alertWarning], "Leave", async () => {
    if (await reportAlerts()) throw new Error("An alert has arrived for this board. Read it before you leave.");
    await changeReplicaSet({ leave: [board.id] });
  });
}

/** Lists the boards of a peer, joins the chosen ones and downloads them. @param {(board: string) => void} onJoined */
export function openJoinForm(onJoined) {
  const address = createAddressField({ required: false });
  let emptyText = "";
  const findChoices = async (/** @type {string} */ text) => {
    const matches = await listBoards({ search: text });
    const choices = listJoinChoices(text, matches);
    if (choices.length === 0) emptyText = await explainMissingChoices(matches);
    return choices;
  };
  const picker = createChecklist("Search: Board", findChoices, () => emptyText);
  const listButton = createButton("Get its board list", async () => {
    if (!address.input.value.trim()) return joinForm.showMessage("Enter the address of a peer.", "failure");
    joinForm.showMessage("Getting the board list…", "warning");
    const result = await runSync({ address: address.input.value, relay: false, names: true, skip_attachments: true });
    joinForm.showMessage(result.isComplete ? "" : result.text, "failure");
    picker.reload();
  });
  const hint = createParagraph("With a peer address, Join downloads the boards at once.");
  const controls = [createPair(address.element, listButton), hint, picker.element];
  const joinForm = new Form("Join boards", controls, "Join", async () => {
    const join = [...picker.chosen.keys()];
    if (join.length === 0) throw new Error("Choose at least one board.");
    await changeReplicaSet({ join });
    onJoined(join[0]);
    if (address.input.value.trim()) downloadBoards(address.input.value, join);
  });
}

/** A search cannot match the name of a board without its grant, so this counts those. @param {Board[]} matches */
async function explainMissingChoices(matches) {
  if (matches.length === 1 && matches[0].is_forbidden) return describeForbiddenBoard(matches[0]);
  const forbiddenCount = (await listBoards({})).filter(({ is_forbidden }) => is_forbidden).length;
  const note = ` This device has no grant for ${formatCount(forbiddenCount, "restricted board")}, and cannot search their names.`;
  return `No other board matches. A peer's board list may have more.${forbiddenCount > 0 ? note : ""}`;
}

/** @param {Board} board */
function describeForbiddenBoard({ id, access_group: group }) {
  return `Board ${id} is restricted to ${isolateText(group ?? "")}; this device has no grant.`;
}

/**
 * Says why `board` has disappeared. A tablet keeps syncing it, and no list has it, so the notice offers to leave it.
 * @param {Board} board @param {boolean} wasActive
 */
export function reportForbiddenBoard(board, wasActive) {
  const text = wasActive
    ? `This device no longer has access to ${isolateText(board.access_group ?? "")}.`
    : describeForbiddenBoard(board);
  const leaveBoard = () =>
    changeReplicaSet({ leave: [board.id] }).then(
      () => showNotice("board", `This device has left board ${board.id}.`, "success"),
      (error) => showNotice("board", formatError(error), "failure"),
    );
  const controls = getStatus()?.is_archive ? [] : [createButton("Leave it", leaveBoard)];
  showNotice("board", text, "warning", ...controls);
}

/** Returns those of the `matches` of `text` that this device can join. @param {string} text @param {Board[]} matches */
function listJoinChoices(text, matches) {
  const id = text.trim().toLowerCase();
  if (matches.length === 0 && /^[0-9a-f]{16}$/.test(id))
    return [{ value: id, label: `${id} (no board with this id is known here: check it)` }];
  return labelBoards(matches.filter(({ state, is_forbidden }) => state === "absent" && !is_forbidden));
}

/** The request is idempotent, so it needs no `request_id`. @param {{join?: string[], leave?: string[]}} change */
function changeReplicaSet(change) {
  return requestJson("PATCH", "v1/replica-set", change).catch((error) => {
    if (!isOutcomeUnknown(error)) throw error;
    throw new Error(`${formatError(error)} This may have been saved, and submitting it again is safe.`);
  });
}

/** @param {Board} board */
function getName(board) {
  return isolateText(board.name ?? board.id);
}
