// Attachments: the button that saves one, and the form that adds one to an item.

import { exchangeFile, getJson } from "./api.js";
import { createField } from "./controls.js";
import { createButton, formatError, saveFile } from "./dom.js";
import { formatBytes, formatTitle, isolateText } from "./format.js";
import { openWriteForm } from "./forms.js";
import { showNotice } from "./notices.js";

/** @import {BlobReference, Item} from "./api.js" */
/** @typedef {{state: string, size: number | null, received_bytes: number, lacks_room?: boolean}} AttachmentStatus */

const MAX_SIZE = 100 * 2 ** 20;
/** Cameras reuse file names, so a field's name has this many digits of the hash. */
const HASH_DIGIT_COUNT = 6;
const MAX_NAME_LENGTH = 50;

/** @param {string} name @param {BlobReference} reference */
export function createAttachmentButton(name, reference) {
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
    /** @type {BlobReference} */
    const reference = JSON.parse(await (await exchangeFile("POST", "v1/blobs", content)).text());
    const suffix = `-${reference.blob.slice(0, HASH_DIGIT_COUNT)}`;
    const name = [...content.name]
      .slice(-MAX_NAME_LENGTH)
      .join("")
      .replace(/(\.[^.]*)?$/, `${suffix}$1`);
    await form.commit(
      `attachment ${isolateText(name)} of ${formatTitle(item)}`,
      [{ op: "set", board, item: item.id, fields: { [name]: reference } }],
      [item.tags.identity],
    );
  });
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
