// Attachments: the button that saves one, and the form that adds one to an item.

import { exchangeFile, getJson, locateItem } from "./api.js";
import { createField } from "./controls.js";
import { createButton, formatError, saveFile } from "./dom.js";
import { formatBytes, formatTitle, isolateText } from "./format.js";
import { openWriteForm } from "./forms.js";
import { showNotice } from "./notices.js";

/** @import {BlobReference, Item, ItemLocation} from "./api.js" */
/** @typedef {{state: string, size: number | null, received_bytes: number, lacks_room?: boolean}} AttachmentStatus */

const MAX_SIZE = 100 * 2 ** 20;

/** Whether `field` has the form that a node chooses for attachments. @param {string} field */
export function isAttachmentField(field) {
  return /^attachment-[0-9a-f]{8}-\d+$/.test(field);
}

/** @param {string} field @param {BlobReference} reference */
export function createAttachmentButton(field, reference) {
  const name = reference.name ?? field;
  const showError = (/** @type {unknown} */ error) => showNotice("write", formatError(error), "failure");
  const label = `${isolateText(name)} (${formatBytes(reference.size)})`;
  return createButton(label, () => saveAttachment(name, reference).catch(showError), { className: "attachment" });
}

/** @param {string} board @param {Item} item */
export function openAttachForm(board, item) {
  const file = createField("File", { type: "file" });
  return openWriteForm(`Attach to ${formatTitle(item)}`, [file.element], "Attach", async (form) => {
    const [content] = file.input.files ?? [];
    if (content.size > MAX_SIZE)
      throw new Error(`The file has ${formatBytes(content.size)}, and the limit is ${formatBytes(MAX_SIZE)}.`);
    const signal = form.createCloseSignal();
    form.showMessage(`Storing ${formatBytes(content.size)} on this device. Close cancels that.`, "warning");
    // A staged file leaves this device only once the transaction below has succeeded.
    const response = await exchangeFile("POST", "v1/blobs?staged=true", content, {}, signal).catch((error) => {
      if (!signal.aborted) throw error;
    });
    if (!response) return;
    const { blob, size } = JSON.parse(await response.text());
    const reference = { blob, size, name: content.name };
    const current = await locateItem(board, item);
    if (!current) throw new Error("The item was deleted, or moved to a board that is not here.");
    const field = await chooseField(current, reference);
    if (signal.aborted) return;
    const target = { board, item: item.id };
    await form.commit(
      `attachment ${isolateText(content.name)} of ${formatTitle(item)}`,
      [{ op: "set", ...target, fields: { [field]: reference } }],
      [item.tags.identity],
      [{ ...target, fields: { [field]: current.fields[field] ?? null } }],
    );
  });
}

/** Returns the field that already has `reference`, or else a new one. @param {ItemLocation} item @param {BlobReference} reference */
async function chooseField({ board, id, fields }, { blob, name }) {
  for (const [field, value] of Object.entries(fields))
    if (typeof value === "object" && value.blob === blob && value.name === name) return field;
  return /** @type {{field: string}} */ (await getJson(`v1/boards/${board}/item/attachment-field`, { id })).field;
}

/** The browser gets it as a download, so no content runs in the console's origin. @param {string} name @param {BlobReference} reference */
async function saveAttachment(name, { blob, size }) {
  const content = await exchangeFile("GET", `v1/blobs/${blob}`);
  if (content.type === "application/octet-stream") return saveFile(content, name);
  /** @type {AttachmentStatus} */
  const status = await getJson(`v1/blobs/${blob}/status`);
  const progress = status.lacks_room
    ? `the attachment budget or the disk has no room for its ${formatBytes(size)}`
    : `${formatBytes(status.received_bytes)} of ${formatBytes(size)} are here. Sync, and tap it again`;
  showNotice("write", `${isolateText(name)} is requested, and ${progress}.`, "warning");
}
