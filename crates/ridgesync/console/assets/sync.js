// Meetings that the user starts: the form, the progress and the result.

import { getJson, hasErrorCode, requestJson, sleep } from "./api.js";
import { openExportForm, openImportForm } from "./bundles.js";
import { createField, createSelect } from "./controls.js";
import { createButton, createElement, createToolbar, formatError } from "./dom.js";
import { formatAge, formatCount, formatTraffic, isolateText } from "./format.js";
import { Form } from "./forms.js";
import { showNotice } from "./notices.js";
import { describeUnarchivedAlerts, describeUnforwardedEdits, loadStatus } from "./status.js";

/** @import {Session} from "./status.js" */
/** @typedef {{address: string, relay: boolean, names?: boolean, skip_attachments?: boolean}} SyncRequest */
/**
 * @typedef {object} SyncReport
 * @property {boolean} complete
 * @property {string} peer_name
 * @property {number} bytes_sent
 * @property {number} bytes_received
 * @property {number} held_back_count
 * @property {number} joining_board_count
 * @property {boolean} needs_snapshots
 * @property {number} unarchived_alert_count
 * @property {number} unarchived_acknowledgement_count
 * @property {number} unarchived_attachment_count
 * @property {number} missing_attachment_count
 * @property {number | null} current_as_of_s
 * @property {string | null} error
 */
/** @typedef {{isComplete: boolean, text: string, severity: "success" | "warning" | "failure", currentAsOfS?: number | null}} SyncResult */

const ADDRESS_KEY = "ridgesync-peer-address";
const PROGRESS_INTERVAL_MS = 500;
/** The pauses before further meetings with a peer that lacks a joined board. A gateway requests it from an archive meanwhile. */
const JOIN_RETRY_DELAYS_MS = [1000, 2000, 4000, 8000, 16_000, 32_000];
/** The node's description of a peer's TLS alert, from `describe_error` in net/tls.rs. */
const REVOCATION_ERROR = "this device is revoked";
/** @type {SyncResult} */
const REVOCATION_RESULT = {
  isComplete: false,
  text: "This device is revoked, so it cannot sync. Contact the fleet's operator.",
  severity: "failure",
};

/** @type {AbortController | null} Each sync holds one of the browser's six connections, so only one runs. */
let runningSync = null;
/** @type {{element: HTMLElement, text: string} | null} The notice of the last complete sync, and its text without an age. */
let successNotice = null;

/** Keeps the boards' age in the notice of a complete sync true. @param {number | null} currentAsOfS */
export function renderSyncAge(currentAsOfS) {
  const age = currentAsOfS === null ? "" : ` The boards have all that an archive had ${formatAge(currentAsOfS)}.`;
  if (successNotice && successNotice.element.textContent !== successNotice.text + age)
    successNotice.element.textContent = successNotice.text + age;
}

/** @param {Partial<HTMLInputElement>} properties */
export function createAddressField(properties = {}) {
  const value = localStorage.getItem(ADDRESS_KEY) ?? "";
  return createField("Peer address", { placeholder: "HOST:PORT", value, autocapitalize: "off", ...properties });
}

export function openSyncForm() {
  const address = createAddressField();
  const relay = createSelect("Download", [
    { label: "Also other crews' edits, to pass on", value: "true" },
    { label: "Only this device's boards", value: "false" },
  ]);
  const fileButtons = createToolbar(
    createButton("Write a file", () => form.hideBehind(openExportForm())),
    createButton("Read a file", () => form.hideBehind(openImportForm())),
  );
  const form = new Form("Sync with a peer", [address.element, relay.element, fileButtons], "Sync", () => {
    runSync({ address: address.input.value, relay: relay.select.value === "true" });
  });
}

/**
 * Runs a meeting in place of the running one, and shows its progress and result as a notice.
 * @param {SyncRequest} request @returns {Promise<SyncResult>}
 */
export async function runSync(request) {
  const address = request.address.trim();
  localStorage.setItem(ADDRESS_KEY, address);
  runningSync?.abort();
  const controller = new AbortController();
  runningSync = controller;
  const stopProgress = showProgress(address, controller);
  /** @type {Promise<SyncReport>} */
  const meeting = requestJson("POST", "v1/sync", { ...request, address }, controller.signal);
  const result = await meeting.then(describeReport, (error) => describeFailure(address, error, controller.signal));
  stopProgress();
  if (runningSync === controller) {
    const element = showNotice("sync", result.text, result.severity);
    successNotice = result.severity === "success" ? { element, text: result.text } : null;
    renderSyncAge(result.currentAsOfS ?? null);
  }
  dispatchEvent(new Event("formsubmitted"));
  return result;
}

/**
 * Meets the peer at `address` until `boards` have arrived, a meeting fails, or the user starts another.
 * @param {string} address @param {string[]} boards
 */
export async function downloadBoards(address, boards) {
  let meeting = runSync({ address, relay: false });
  for (const delayMs of JOIN_RETRY_DELAYS_MS) {
    const controller = runningSync;
    const { isComplete, severity } = await meeting;
    if (!isComplete || severity === "success") return;
    await sleep(delayMs);
    const status = await loadStatus().catch(() => null);
    if (runningSync !== controller || !boards.some((board) => status?.joining_boards.includes(board))) return;
    meeting = runSync({ address, relay: false });
  }
}

/** Returns the function that stops the updates. @param {string} address @param {AbortController} controller */
function showProgress(address, controller) {
  const bar = createElement("progress");
  const cancelButton = createButton("Cancel", () => controller.abort());
  const text = showNotice("sync", `Connecting to ${address}…`, "progress", bar, cancelButton);
  const startTimeMs = performance.now();
  let isPolling = false;
  const updateProgress = async () => {
    if (isPolling) return;
    isPolling = true;
    /** @type {{sessions: Session[]}} */
    const { sessions } = await getJson("v1/sessions").catch(() => ({ sessions: [] }));
    isPolling = false;
    const elapsedMs = performance.now() - startTimeMs;
    const session = sessions.findLast(({ kind, duration_ms }) => kind === "sync" && duration_ms <= elapsedMs);
    text.textContent = session
      ? `Syncing with ${isolateText(session.peer_name)}: ${formatTraffic(session)}.`
      : `Connecting to ${address}: no answer for ${Math.round(elapsedMs / 1000)} s.`;
    if (session && session.expected_entries > session.entries_received)
      bar.value = session.entries_received / session.expected_entries;
    else bar.removeAttribute("value");
  };
  const timer = setInterval(updateProgress, PROGRESS_INTERVAL_MS);
  return () => clearInterval(timer);
}

/** @param {SyncReport} report @returns {Promise<SyncResult>} */
async function describeReport(report) {
  const peer = isolateText(report.peer_name);
  if (report.error?.includes(REVOCATION_ERROR)) return REVOCATION_RESULT;
  if (!report.complete) {
    const text = `The sync with ${peer} ended early. What arrived is saved: sync again to continue. (${report.error})`;
    return { isComplete: false, text, severity: "failure" };
  }
  // The report does not count the edits that the peer did not take. Without a status, the header shows a failure.
  const status = await loadStatus().catch(() => null);
  const waiting = [
    describeUnarchivedAlerts(report),
    status && describeUnforwardedEdits(status),
    report.held_back_count > 0 && `${formatCount(report.held_back_count, "edit")} held back until earlier ones arrive`,
    report.joining_board_count > 0 && `${formatCount(report.joining_board_count, "board")} not yet received`,
    report.unarchived_attachment_count > 0 &&
      `${formatCount(report.unarchived_attachment_count, "attachment")} not yet on an archive`,
    report.missing_attachment_count > 0 &&
      `${formatCount(report.missing_attachment_count, "attachment")} missing or damaged here`,
    report.needs_snapshots && "new copies of the boards",
  ].filter(Boolean);
  const text = waiting.length
    ? `Met ${peer}. Still waiting: ${waiting.join("; ")}. Sync with another device.`
    : `Synced with ${peer}: ${formatTraffic(report)}.`;
  return {
    isComplete: true,
    text,
    severity: waiting.length ? "warning" : "success",
    currentAsOfS: report.current_as_of_s,
  };
}

/** @param {string} address @param {unknown} error @param {AbortSignal} signal @returns {SyncResult} */
function describeFailure(address, error, signal) {
  if (signal.aborted) return { isComplete: false, text: "Sync cancelled. What arrived is saved.", severity: "warning" };
  if (formatError(error).includes(REVOCATION_ERROR)) return REVOCATION_RESULT;
  const advice = hasErrorCode(error, "peer_unreachable")
    ? `No device answers at ${address}. Check that it is switched on and in range.`
    : hasErrorCode(error, "peer_rejected")
      ? `The device at ${address} cannot sync with this one. Check its fleet and its release.`
      : "The sync failed. What arrived is saved.";
  return { isComplete: false, text: `${advice} (${formatError(error)})`, severity: "failure" };
}
