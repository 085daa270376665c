// The status view, and the delivery indicator in the header.

import { loadBoardNames } from "./directory.js";
import { createButton, createElement, createParagraph, createRow, getElement, updateChildren } from "./dom.js";
import { formatAge, formatBytes, formatCount, formatTraffic } from "./format.js";
import { openLinkUsage, sumBytes } from "./links.js";
import { describeUnarchivedAlerts, describeUnforwardedEdits, getDeviceName } from "./status.js";

/** @import {Session, Status} from "./status.js" */

const MAX_ROW_COUNT = 12;

/** @param {Status} status */
export function renderHeader(status) {
  document.title = `${status.name} · ridgesync`;
  getElement("device-name").textContent = status.name;
  getElement("fleet-tab").hidden = !status.is_archive;
  Object.assign(getElement("delivery-state"), describeDelivery(status));
}

/** Replaces the delivery indicator, which would otherwise go on showing the last known state. */
export function renderUnknownStatus() {
  Object.assign(getElement("delivery-state"), { className: "failure", textContent: "Status unknown" });
}

/** @param {Status} status */
export async function renderStatus(status) {
  const { disk } = status;
  const getBoardName = await loadBoardNames(status.joining_boards);
  updateChildren(getElement("status-sections"), [
    createSection("Edits", [
      createFigure("Only on this device", status.unforwarded_count),
      createFigure("Not yet on an archive", status.unarchived_count),
      createFigure("New boards only on this device", status.unshared_board_count),
      createFigure("Attachments not yet on an archive", status.attachments.unarchived_count),
      createFigure("Attachments missing or damaged", status.attachments.missing_count),
      createFigure("Alerts waiting for an archive", status.unarchived_alert_count),
      createFigure("Acknowledgements waiting for an archive", status.unarchived_acknowledgement_count),
      createFigure("Others' edits here that no archive has", status.undelivered_count),
    ]),
    createSection("Freshness", [
      createFigure("The boards have all that an archive had", describeFreshness(status)),
      ...createWarning(status.needs_snapshots && "The boards wait for new copies from a peer."),
    ]),
    ...describeMissing(status),
    createSection("Connections", [
      ...status.peer_failures.map(createFailureRow),
      ...status.sessions.map(createSessionRow),
    ]),
    createSection("Links today", [
      createFigure("Uplinks", formatBytes(sumBytes(status.links, true))),
      createFigure("Local networks", formatBytes(sumBytes(status.links, false))),
      ...describeQuota(status),
      createButton("Bytes by link and day", openLinkUsage),
    ]),
    createSection(
      "Last met",
      status.peers.map((peer) =>
        createFigure(
          getDeviceName(peer) + (peer.is_archive ? " (archive)" : ""),
          status.sessions.some((session) => session.peer === peer.device && !session.is_silent)
            ? "connected now"
            : formatAge(peer.last_met_s),
        ),
      ),
    ),
    createSection(
      `Held back: ${formatCount(status.held_back_count, "edit")}`,
      status.blocked.map(({ waiting, missing, since_s }) =>
        createRow(`Edit by ${getAuthorName(waiting)}, ${formatAge(since_s)}`, [
          `Waits for edit ${missing} by ${getAuthorName(missing)}`,
        ]),
      ),
    ),
    createSection(
      "Open joins",
      status.joining_boards.map((board) => createRow(getBoardName(board), [])),
    ),
    createSection("Disk", [
      createFigure(disk.is_full ? "Total (the disk is full)" : "Total", formatBytes(disk.total_bytes)),
      createFigure("Boards", formatBytes(disk.board_bytes)),
      createFigure("History", formatBytes(disk.log_bytes)),
      createFigure("Carried for other devices", formatBytes(status.relay_bytes)),
      ...createWarning(disk.checkpoint_error && `The write-ahead log keeps growing: ${disk.checkpoint_error}`),
    ]),
    createSection("This device", [
      createFigure("Role", status.is_archive ? "archive" : "tablet"),
      createFigure("Active boards", status.active_board_count),
      createFigure("Address for peers", status.peer_addresses.join(", ") || "no network"),
      ...createWarning(status.listen_error && `Peers cannot connect: ${status.listen_error}`),
    ]),
  ]);
}

/** @param {Status} status */
function describeDelivery(status) {
  if (status.is_revoked) return { className: "failure", textContent: "Revoked: edits stay on this device" };
  if (status.disk.is_full) return { className: "failure", textContent: "Disk full" };
  if (status.missing_count)
    return { className: "failure", textContent: `${formatCount(status.missing_count, "edit")} missing here` };
  const unsent = [describeUnarchivedAlerts(status), describeUnforwardedEdits(status)].filter(Boolean);
  if (unsent.length) return { className: "warning", textContent: unsent.join("; ") };
  if (status.undelivered_alert_count)
    return {
      className: "warning",
      textContent: `Holds ${formatCount(status.undelivered_alert_count, "alert")} for an archive`,
    };
  if (status.attachments.unarchived_count)
    return {
      className: "warning",
      textContent: `${formatCount(status.attachments.unarchived_count, "attachment")} not yet on an archive`,
    };
  if (status.peer_failures.length)
    return { className: "warning", textContent: `${formatCount(status.peer_failures.length, "peer")} not connected` };
  if (status.undelivered_count && !status.unarchived_count)
    return {
      className: "warning",
      textContent: `Holds ${formatCount(status.undelivered_count, "edit")} for an archive`,
    };
  return { className: "success", textContent: status.unarchived_count ? "All edits on a peer" : "No edits waiting" };
}

/** @param {Status} status */
function describeFreshness(status) {
  if (!status.is_archive) return formatAge(status.current_as_of_s, "unknown");
  return status.missing_count ? "unknown" : formatAge(status.archive_disconnected_since_s, "now");
}

/** @param {Status} status */
function describeMissing({ missing, missing_count: missingCount }) {
  const rows = missing.map(({ first, last }) =>
    createRow(`${first === last ? `Edit ${first}` : `Edits ${first} to ${last}`} by ${getAuthorName(first)}`, [
      "Other devices know of this. Sync with them to get it back.",
    ]),
  );
  return missingCount ? [createSection(`Missing: ${formatCount(missingCount, "edit")}`, rows)] : [];
}

/** @param {Status} status */
function describeQuota({ links, uplink_quota_bytes: quotaBytes }) {
  if (quotaBytes === null) return [];
  const warning = sumBytes(links, true) >= quotaBytes && "The quota is used up, so uplinks download no relay data.";
  return [createFigure("Daily uplink quota", formatBytes(quotaBytes)), ...createWarning(warning)];
}

/** @param {Status["peer_failures"][number]} failure */
function createFailureRow({ address, code, message, since_s: sinceS }) {
  const state = code === "peer_unreachable" ? "Unreachable" : code === "peer_rejected" ? "Rejected" : "Failing";
  return createRow(address, [createParagraph(`${state} since ${formatAge(sinceS)}`, "message failure"), message]);
}

/** Bits 32 to 55 of a transaction id's writer are the device. @param {string} transaction */
function getAuthorName(transaction) {
  return getDeviceName({ device: Number(BigInt.asUintN(24, BigInt(`0x${transaction.split("-")[0]}`) >> 32n)) });
}

/** @param {string} title @param {HTMLElement[]} rows */
function createSection(title, rows) {
  const summary = rows.length > MAX_ROW_COUNT ? `${rows.length - MAX_ROW_COUNT} more` : rows.length ? "" : "None";
  return createElement(
    "section",
    {},
    createElement("h3", {}, title),
    ...rows.slice(0, MAX_ROW_COUNT),
    createParagraph(summary, "empty"),
  );
}

/** @param {string} label @param {string | number} value */
function createFigure(label, value) {
  return createElement(
    "div",
    { className: "row" },
    createParagraph(label),
    createParagraph(value.toLocaleString("en"), "title"),
  );
}

/** @param {string | false | null} text */
function createWarning(text) {
  return text ? [createParagraph(text, "message warning")] : [];
}

/** @param {Session} session */
function createSessionRow(session) {
  const progress = createElement("progress", { max: session.expected_entries || 1, value: session.entries_received });
  const activity = session.is_complete && session.is_current ? "live" : progress;
  return createRow(
    getDeviceName({ device: session.peer, device_name: session.peer_name }),
    [`${session.address}, ${formatTraffic(session)}`],
    session.is_silent ? "not answering" : activity,
  );
}
