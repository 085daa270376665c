// Sync through a file: the forms that write and read a bundle.

import { exchangeFile } from "./api.js";
import { createCheckbox, createField } from "./controls.js";
import { loadBoardNames } from "./directory.js";
import { createButton, createParagraph, getElement, saveFile } from "./dom.js";
import { formatBytes, formatCount, formatTime, isolateText } from "./format.js";
import { Form } from "./forms.js";
import { showNotice } from "./notices.js";

/**
 * @typedef {object} BundleReport
 * @property {string} device_name
 * @property {number} exported_at_s
 * @property {boolean} is_redundant
 * @property {number} new_transaction_count
 * @property {number} new_alert_count
 * @property {number} new_attachment_count
 * @property {number} refused_transaction_count
 * @property {number} refused_attachment_count
 * @property {string[]} reply_attachments
 * @property {number} updated_board_count
 * @property {number} held_back_count
 * @property {string[]} unapplied_boards
 * @property {string[]} missing_boards
 * @property {string[]} reply_boards
 * @property {string} reply_to
 */

const MAX_NAMED_BOARD_COUNT = 5;

export function openExportForm() {
  const boards = createCheckbox("Also all boards of this device, for tablets that are behind");
  const passphrase = createPassphraseField();
  const note = createParagraph("The file has the edits and attachments that no archive has, and the alerts.");
  return new Form("Write a file", [note, boards.element, passphrase.element], "Write", () =>
    exportBundle({ all_boards: boards.input.checked }, passphrase.input.value, ""),
  );
}

export function openImportForm() {
  const [file, passphrase] = [createField("File", { type: "file" }), createPassphraseField()];
  return new Form("Read a file", [file.element, passphrase.element], "Read", async () => {
    const text = passphrase.input.value;
    /** @type {Record<string, string>} */
    const headers = text ? { "Ridgesync-Passphrase": encodeURIComponent(text) } : {};
    const response = await exchangeFile("POST", "v1/bundles/import", file.input.files?.[0], headers);
    await showReport(JSON.parse(await response.text()), text);
  });
}

function createPassphraseField() {
  return createField("Passphrase (optional)", { type: "password", required: false });
}

/** @param {object} selection @param {string} passphrase @param {string} suffix Ends the file's name. */
async function exportBundle(selection, passphrase, suffix) {
  const body = new Blob([JSON.stringify({ ...selection, passphrase: passphrase || undefined })]);
  const content = await exchangeFile("POST", "v1/bundles/export", body);
  const name = `${getElement("device-name").textContent}${suffix}.bundle`;
  saveFile(content, name);
  showNotice(
    "sync",
    `Wrote ${isolateText(name)} (${formatBytes(content.size)}) to this browser's downloads.`,
    "success",
  );
}

/** @param {BundleReport} report @param {string} passphrase */
async function showReport(report, passphrase) {
  const origin = `${isolateText(report.device_name)} of ${formatTime(report.exported_at_s)}`;
  const counts = [
    formatCount(report.new_transaction_count, "new edit"),
    formatCount(report.updated_board_count, "updated board"),
    formatCount(report.new_alert_count, "new alert"),
    formatCount(report.new_attachment_count, "new attachment"),
  ];
  const result = report.is_redundant
    ? `The file from ${origin} has nothing new.`
    : `Read the file from ${origin}: ${counts.join(", ")}.`;
  const warning = await describeWarning(report);
  const writeReply = () =>
    new Form("Write a reply", [createParagraph("The reply has the boards of the other device.")], "Write", () =>
      exportBundle(
        { boards: report.reply_boards, attachments: report.reply_attachments, reply_to: report.reply_to },
        passphrase,
        `-to-${report.device_name}`,
      ),
    );
  showNotice("sync", `${result} ${warning}`, warning ? "warning" : "success", createButton("Reply", writeReply));
}

/** @param {BundleReport} report */
async function describeWarning(report) {
  const describeCount = (/** @type {number} */ count, /** @type {string} */ noun, /** @type {string} */ state) =>
    count > 0 ? `${formatCount(count, noun)} ${state}.` : "";
  const warnings = [
    await describeUnappliedBoards(report),
    describeCount(report.refused_transaction_count, "edit", "on other boards not stored: the relay budget has no room"),
    describeCount(report.refused_attachment_count, "attachment", "not stored: the budget or the disk has no room"),
    describeCount(report.held_back_count, "edit", "held back until earlier ones arrive"),
  ];
  return warnings.filter(Boolean).join(" ");
}

/** @param {BundleReport} report */
async function describeUnappliedBoards({ missing_boards: missing, unapplied_boards: unapplied }) {
  if (missing.length > 0) {
    const named = missing.slice(0, MAX_NAMED_BOARD_COUNT);
    const getName = await loadBoardNames(named);
    const names = named.map((board) => getName(board)).join(", ") + (named.length < missing.length ? ", …" : "");
    return `Its boards were not applied, since it lacks ${formatCount(missing.length, "board")} of this device: ${names}.`;
  }
  return unapplied.length > 0 ? `It is too old to bring ${formatCount(unapplied.length, "board")} up to date.` : "";
}
