// The status view, the delivery indicator in the header, and the sync form.

import { requestJson } from "./api.js";
import { createElement, createParagraph, createRow, getElement, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";
import { createField, openForm } from "./forms.js";

/**
 * @typedef {object} Session
 * @property {number} peer
 * @property {string} peer_name
 * @property {string} address
 * @property {boolean} is_complete
 * @property {number} entries_received
 * @property {number} expected_entries
 * @property {number} bytes_sent
 * @property {number} bytes_received
 */
/**
 * @typedef {object} Status
 * @property {string} name
 * @property {string} listen_address
 * @property {boolean} is_archive
 * @property {number} clock_offset_s
 * @property {number} active_board_count
 * @property {string[]} joining_boards
 * @property {boolean} needs_snapshots
 * @property {number} held_back_count
 * @property {number} unforwarded_count
 * @property {number} unarchived_count
 * @property {number} relay_bytes
 * @property {{waiting: string, missing: string, since_s: number}[]} blocked
 * @property {{device: number, is_archive: boolean, last_met_s: number}[]} peers
 * @property {Record<string, string>} device_names
 * @property {Session[]} sessions
 * @property {{total_bytes: number, log_bytes: number, board_bytes: number, is_full: boolean}} disk
 */

const MAX_ROW_COUNT = 12;
const ADDRESS_KEY = "ridgesync-peer-address";

/** @param {(board: string) => string} getBoardName */
export async function refreshStatus(getBoardName) {
  /** @type {Status} */
  const status = await requestJson("GET", "v1/status");
  const { disk } = status;
  /** @param {number} timeS */
  const formatAge = (timeS) => `${formatDuration(Date.now() / 1000 + status.clock_offset_s - timeS)} ago`;
  /** @param {number} device */
  const getDeviceName = (device) => status.device_names[device] ?? `device ${device}`;
  /** The high 32 bits of a transaction id's writer are the device. @param {string} transaction */
  const getAuthorName = (transaction) => getDeviceName(Number(BigInt(`0x${transaction.split("-")[0]}`) >> 32n));

  document.title = `${status.name} · ridgesync`;
  getElement("device-name").textContent = status.name;
  Object.assign(getElement("delivery-state"), describeDelivery(status));
  const lastArchiveMeeting = status.peers.find((peer) => peer.is_archive);
  updateChildren(getElement("status-sections"), [
    createSection("Edits from this device", [
      createFigure("Only on this device", status.unforwarded_count),
      createFigure("Not yet on an archive", status.unarchived_count),
    ]),
    createSection("Freshness", [
      createFigure("Last synced", status.peers[0] ? formatAge(status.peers[0].last_met_s) : "never"),
      createFigure(
        "Last synced with an archive",
        lastArchiveMeeting ? formatAge(lastArchiveMeeting.last_met_s) : "never",
      ),
      ...(status.needs_snapshots ? [createParagraph("The boards wait for new copies from a peer.", "warning")] : []),
    ]),
    createSection("Connected now", status.sessions.map(createSessionRow)),
    createSection(
      "Last met",
      status.peers.map((peer) =>
        createFigure(getDeviceName(peer.device) + (peer.is_archive ? " (archive)" : ""), formatAge(peer.last_met_s)),
      ),
    ),
    createSection(
      `Held back: ${formatCount(status.held_back_count, "edit")}`,
      status.blocked.map(({ waiting, missing, since_s }) =>
        createRow(
          `Edit by ${getAuthorName(waiting)}, ${formatAge(since_s)}`,
          `Waits for edit ${missing} by ${getAuthorName(missing)}`,
        ),
      ),
    ),
    createSection(
      "Open joins",
      status.joining_boards.map((board) => createRow(getBoardName(board), "")),
    ),
    createSection("Disk", [
      createFigure(disk.is_full ? "Total (the disk is full)" : "Total", formatBytes(disk.total_bytes)),
      createFigure("Boards", formatBytes(disk.board_bytes)),
      createFigure("History", formatBytes(disk.log_bytes)),
      createFigure("Carried for other devices", formatBytes(status.relay_bytes)),
    ]),
    createSection("This device", [
      createFigure("Role", status.is_archive ? "archive" : "tablet"),
      createFigure("Active boards", status.active_board_count),
      createFigure("Address for peers", status.listen_address),
    ]),
  ]);
}

export function openSyncForm() {
  const address = createField("Peer address", {
    placeholder: "HOST:PORT",
    value: localStorage.getItem(ADDRESS_KEY) ?? "",
  });
  const relay = createElement(
    "select",
    {},
    new Option("Also other crews' edits, to pass on", "true"),
    new Option("Only this device's boards", "false"),
  );
  const hint = createParagraph("The sync continues if you close this form. Status shows its progress.");
  openForm(
    "Sync with a peer",
    "Sync",
    [address.element, createElement("label", {}, "Download", relay), hint],
    async () => {
      const request = { address: address.input.value.trim(), relay: relay.value === "true" };
      /** @type {{complete: boolean, peer_name: string, bytes_sent: number, bytes_received: number, error: string | null}} */
      const report = await requestJson("POST", "v1/sync", request);
      localStorage.setItem(ADDRESS_KEY, request.address);
      if (!report.complete) throw new Error(`The sync ended early: ${report.error}. What arrived is saved.`);
      return `Synced with ${report.peer_name}: ${formatTraffic(report)}.`;
    },
  );
}

/** @param {Status} status */
function describeDelivery({ disk, unforwarded_count: unforwardedCount, unarchived_count: unarchivedCount }) {
  if (disk.is_full) return { className: "failure", textContent: "Disk full" };
  if (unforwardedCount)
    return { className: "warning", textContent: `${formatCount(unforwardedCount, "edit")} only on this device` };
  return { className: "success", textContent: unarchivedCount ? "All edits on a peer" : "All edits archived" };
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

/** @param {Session} session */
function createSessionRow(session) {
  const progress = createElement("progress", { max: session.expected_entries || 1, value: session.entries_received });
  return createRow(
    session.peer_name,
    `${session.address}, ${formatTraffic(session)}`,
    session.is_complete ? "live" : progress,
  );
}

/** @param {{bytes_sent: number, bytes_received: number}} traffic */
function formatTraffic(traffic) {
  return `${formatBytes(traffic.bytes_sent)} sent, ${formatBytes(traffic.bytes_received)} received`;
}
