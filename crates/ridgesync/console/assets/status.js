// The node's status, as last loaded.

import { getJson } from "./api.js";
import { formatCount, isolateText, setNodeTime } from "./format.js";

/**
 * @typedef {object} Session
 * @property {number} peer
 * @property {string} peer_name
 * @property {string} address
 * @property {"sync" | "peer" | "discovered" | "accepted"} kind
 * @property {number} duration_ms
 * @property {boolean} is_complete
 * @property {boolean} is_current
 * @property {boolean} is_silent
 * @property {number} entries_received
 * @property {number} expected_entries
 * @property {number} bytes_sent
 * @property {number} bytes_received
 */
/** @typedef {{peer_name: string, is_uplink: boolean, bytes_sent: number, bytes_received: number}} LinkUsage */
/**
 * @typedef {object} Status
 * @property {string} name
 * @property {boolean} is_archive
 * @property {number} now_s
 * @property {string[]} peer_addresses
 * @property {boolean} is_revoked
 * @property {string | null} listen_error
 * @property {number} active_board_count
 * @property {number | null} current_as_of_s
 * @property {number | null} archive_disconnected_since_s
 * @property {number} missing_count
 * @property {{first: string, last: string}[]} missing
 * @property {string[]} joining_boards
 * @property {boolean} needs_snapshots
 * @property {number} held_back_count
 * @property {Record<string, number>} held_back_counts
 * @property {number} unforwarded_count
 * @property {number} unarchived_count
 * @property {number} unarchived_alert_count
 * @property {number} undelivered_alert_count
 * @property {number} unarchived_acknowledgement_count
 * @property {{unarchived_count: number, missing_count: number}} attachments
 * @property {number} unshared_board_count
 * @property {number} undelivered_count
 * @property {{address: string, code: string, message: string, since_s: number}[]} peer_failures
 * @property {LinkUsage[]} links
 * @property {number | null} uplink_quota_bytes
 * @property {number} relay_bytes
 * @property {{waiting: string, missing: string, since_s: number}[]} blocked
 * @property {{device: number, is_archive: boolean, last_met_s: number}[]} peers
 * @property {Record<string, string>} device_names
 * @property {Session[]} sessions
 * @property {{total_bytes: number, log_bytes: number, board_bytes: number, is_full: boolean, checkpoint_error: string | null}} disk
 */

/** @type {Status | null} */
let latestStatus = null;

export async function loadStatus() {
  /** @type {Status} */
  const status = await getJson("v1/status");
  latestStatus = status;
  setNodeTime(status.now_s);
  return status;
}

export function getStatus() {
  return latestStatus;
}

/** @typedef {{device: number, device_name?: string | null}} NamedDevice */

/**
 * A name that another known device has too is followed by the index.
 * @param {NamedDevice} author @param {NamedDevice[]} others Devices that the status may not name.
 */
export function getDeviceName({ device, device_name: givenName }, others = []) {
  const names = latestStatus?.device_names ?? {};
  const name = givenName ?? names[device] ?? `device ${device}`;
  const isShared =
    Object.entries(names).some(([index, other]) => other === name && Number(index) !== device) ||
    others.some((other) => other.device_name === name && other.device !== device);
  return isolateText(name) + (isShared ? ` (#${device})` : "");
}

/** Pairs two lists of the API. @param {string[]} names @param {number[]} indexes @returns {NamedDevice[]} */
export function pairDevices(names, indexes) {
  return indexes.map((device, position) => ({ device, device_name: names[position] }));
}

/** Returns "" if an archive has all. @param {Pick<Status, "unarchived_alert_count" | "unarchived_acknowledgement_count">} counts */
export function describeUnarchivedAlerts(counts) {
  const texts = [
    counts.unarchived_alert_count > 0 && formatCount(counts.unarchived_alert_count, "alert"),
    counts.unarchived_acknowledgement_count > 0 &&
      formatCount(counts.unarchived_acknowledgement_count, "acknowledgement"),
  ].filter(Boolean);
  return texts.length ? `${texts.join(" and ")} not yet on an archive` : "";
}

/** Returns "" if a peer has all. @param {Status} status */
export function describeUnforwardedEdits(status) {
  const texts = [
    status.unshared_board_count > 0 && formatCount(status.unshared_board_count, "board"),
    status.unforwarded_count > 0 && formatCount(status.unforwarded_count, "edit"),
  ].filter(Boolean);
  return texts.length ? `${texts.join(" and ")} only on this device` : "";
}
