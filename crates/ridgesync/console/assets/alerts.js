// Alerts: the banner that stays until each is acknowledged, the list with the acknowledgements, and the form.

import { getJson, isOutcomeUnknown, requestJson } from "./api.js";
import { createChecklist } from "./controls.js";
import { findBoard, labelBoards, listBoards, loadBoardNames } from "./directory.js";
import {
  createButton,
  createElement,
  createParagraph,
  formatError,
  getElement,
  setKey,
  updateChildren,
} from "./dom.js";
import { formatCount, formatTime, isolateText } from "./format.js";
import { openWriteForm } from "./forms.js";
import { showNotice } from "./notices.js";
import { getDeviceName, pairDevices } from "./status.js";

/** @import {NamedDevice} from "./status.js" */

/**
 * @typedef {object} Alert
 * @property {string} id
 * @property {string[]} boards
 * @property {string} text
 * @property {string} device_name
 * @property {number} device
 * @property {number} sent_at_s
 * @property {string[]} acknowledged_by
 * @property {number[]} acknowledged_by_devices
 * @property {string[]} [acknowledged_by_revoked]
 * @property {boolean} is_own
 * @property {boolean} is_acknowledged
 * @property {boolean} is_archived
 * @property {boolean} is_sender_revoked
 */
/** @typedef {{alerts: Alert[], total_count: number}} AlertList */

const BANNER_ALERT_COUNT = 3;
const PAGE_ALERT_COUNT = 50;
const MAX_NAMED_BOARD_COUNT = 5;
const MAX_TEXT_LENGTH = 1024;
/** A tap this soon after the alerts have moved was meant for another control. */
const DOUBLE_TAP_INTERVAL_MS = 500;

export class AlertView {
  #listedCount = PAGE_ALERT_COUNT;
  /** The ids of the unacknowledged alerts in the banner, and when they last replaced others. */
  #banner = { ids: "", changeTimeMs: -Infinity };
  /** All unacknowledged alerts, oldest first, and the count and latest ids with which they were loaded. */
  #open = { alerts: /** @type {Alert[]} */ ([]), signature: "" };
  /** @type {Map<string, number>} For each unacknowledged alert, the index of the refresh that first listed it. */
  #arrivalIndexes = new Map();
  #refreshCount = 0;
  /** @type {NamedDevice[]} The senders and acknowledgers of the loaded alerts, each once. */
  #devices = [];
  #requestRefresh;

  /** @param {() => void} requestRefresh */
  constructor(requestRefresh) {
    this.#requestRefresh = requestRefresh;
    getElement("send-alert").onclick = openAlertForm;
  }

  async refresh() {
    const isListShown = !getElement("alerts-view").hidden;
    /** @type {[Alert[], AlertList | null]} */
    const [open, all] = await Promise.all([
      this.#loadOpenAlerts(),
      isListShown ? getJson("v1/alerts", { limit: this.#listedCount }) : null,
    ]);
    const shown = [...new Set([...this.#findLastArrival(open), ...open.slice(-BANNER_ALERT_COUNT).reverse()])];
    const getBoardName = await loadBoardNames([...shown, ...(all?.alerts ?? [])].flatMap(listNamedBoards));
    const devices = [...open, ...(all?.alerts ?? [])].flatMap((alert) => [alert, ...listAcknowledgers(alert)]);
    this.#devices = [...new Map(devices.map((named) => [named.device, named])).values()];
    this.#renderBanner(shown, open, getBoardName);
    if (all) this.#renderList(all, getBoardName);
  }

  /** Polls one page. A longer list is loaded only when that page or the count has changed. */
  async #loadOpenAlerts() {
    /** @type {AlertList} */
    const page = await getJson("v1/alerts", { unacknowledged: true, limit: PAGE_ALERT_COUNT });
    const signature = [page.total_count, ...page.alerts.flatMap((alert) => [alert.id, alert.is_sender_revoked])].join();
    if (signature !== this.#open.signature)
      this.#open = { alerts: page.total_count > page.alerts.length ? await listOpenAlerts() : page.alerts, signature };
    return this.#open.alerts;
  }

  /** Returns at most one alert: of those that arrived last, the latest. @param {Alert[]} open */
  #findLastArrival(open) {
    this.#refreshCount += 1;
    const getIndex = (/** @type {Alert} */ { id }) => this.#arrivalIndexes.get(id) ?? this.#refreshCount;
    this.#arrivalIndexes = new Map(open.map((alert) => [alert.id, getIndex(alert)]));
    return open.toSorted((left, right) => getIndex(left) - getIndex(right)).slice(-1);
  }

  /** @param {Alert[]} shown @param {Alert[]} open @param {(board: string) => string} getBoardName */
  #renderBanner(shown, open, getBoardName) {
    const rows = shown.map((alert) => this.#createRow(alert, getBoardName, []));
    if (shown[0] !== open.at(-1))
      rows[0].firstElementChild?.prepend(createParagraph("Arrived late: a later alert is below.", "message warning"));
    if (open.length > shown.length)
      rows.push(createParagraph(`${formatCount(open.length - shown.length, "earlier alert")} to acknowledge.`));
    const banner = getElement("alert-banner");
    updateChildren(banner, rows);
    const ids = shown.map(({ id }) => id).join();
    if (ids !== this.#banner.ids) {
      this.#banner = { ids, changeTimeMs: performance.now() };
      banner.scrollTop = 0;
    }
    getElement("alerts-tab").textContent = open.length ? `Alerts (${open.length})` : "Alerts";
  }

  /** @param {AlertList} list @param {(board: string) => string} getBoardName */
  #renderList({ alerts, total_count: totalCount }, getBoardName) {
    const rows = [...alerts]
      .reverse()
      .map((alert) => this.#createRow(alert, getBoardName, describeDelivery(alert, this.#devices)));
    const showMore = () => {
      this.#listedCount += PAGE_ALERT_COUNT;
      this.#requestRefresh();
    };
    if (totalCount > alerts.length) rows.push(createButton("Show earlier alerts", showMore));
    updateChildren(getElement("alert-list"), rows.length ? rows : [createParagraph("No alerts.", "empty")]);
  }

  /** @param {Alert} alert @param {(board: string) => string} getBoardName @param {string[]} details @returns {HTMLElement} */
  #createRow(alert, getBoardName, details) {
    const text = createElement("p", { className: "title", dir: "auto" }, alert.text);
    const lines = [describeOrigin(alert, getBoardName, this.#devices), ...details].map((line) => createParagraph(line));
    const row = createElement("div", { className: "row" }, createElement("div", {}, text, ...lines));
    if (!alert.is_own && !alert.is_acknowledged)
      row.append(createButton("Acknowledge", () => this.#acknowledge(alert)));
    return setKey(alert.id, row);
  }

  /** The request is idempotent, so it needs no `request_id`. @param {Alert} alert */
  async #acknowledge({ id }) {
    if (performance.now() - this.#banner.changeTimeMs < DOUBLE_TAP_INTERVAL_MS) return;
    await requestJson("POST", `v1/alerts/${id}/ack`).catch((error) => {
      const outcome = isOutcomeUnknown(error) ? "may not be saved" : "is not saved";
      showNotice("write", `The acknowledgement ${outcome}. ${formatError(error)}`, "failure");
    });
    this.#open.signature = "";
    dispatchEvent(new Event("formsubmitted"));
  }
}

/** Returns all unacknowledged alerts, oldest first. */
export async function listOpenAlerts() {
  return /** @type {AlertList} */ (await getJson("v1/alerts", { unacknowledged: true })).alerts;
}

/** Returns the boards that the line of `alert` names, this device's first. @param {Alert} alert */
function listNamedBoards({ boards }) {
  const sorted = boards.toSorted((left, right) => Number(!findBoard(left)) - Number(!findBoard(right)));
  return sorted.slice(0, MAX_NAMED_BOARD_COUNT);
}

/** @param {Alert} alert @param {(board: string) => string} getBoardName @param {NamedDevice[]} devices */
function describeOrigin(alert, getBoardName, devices) {
  const otherCount = alert.boards.length - MAX_NAMED_BOARD_COUNT;
  const boards = listNamedBoards(alert).map(getBoardName).join(", ");
  const sender = getDeviceName(alert, devices) + (alert.is_sender_revoked ? " (revoked: check this alert)" : "");
  return `From ${sender} to ${boards}${otherCount > 0 ? ` and ${otherCount} more` : ""}, ${formatTime(alert.sent_at_s)}`;
}

/** @param {Alert} alert */
function listAcknowledgers(alert) {
  return pairDevices(alert.acknowledged_by, alert.acknowledged_by_devices);
}

/** @param {Alert} alert @param {NamedDevice[]} devices */
function describeDelivery(alert, devices) {
  const names = listAcknowledgers(alert).map((device) => getDeviceName(device, devices));
  const revokedNames = (alert.acknowledged_by_revoked ?? []).map(isolateText);
  return [
    names.length > 0 && `Acknowledged by ${names.length}: ${names.join(", ")}`,
    revokedNames.length > 0 &&
      `Acknowledged by ${formatCount(revokedNames.length, "revoked device")}: ${revokedNames.join(", ")}. A replacement may not have seen it.`,
    names.length + revokedNames.length === 0 && "No acknowledgement has arrived.",
    !alert.is_archived && "No archive is known to have it.",
  ].filter((line) => line !== false);
}

function openAlertForm() {
  const text = createElement("textarea", { rows: 2, dir: "auto", required: true, ariaLabel: "Message" });
  const findChoices = async (/** @type {string} */ search) =>
    labelBoards(await listBoards({ replicated_only: true, search }));
  const picker = createChecklist("Search: Board", findChoices, "No board of this device matches.");
  const hint = createParagraph("It travels ahead of edits, to every device that stores one of these boards.");
  openWriteForm(
    "Send an alert",
    [createElement("label", {}, "Message", text), hint, picker.element],
    "Send",
    (form) => {
      const body = { boards: [...picker.chosen.keys()], text: text.value.trim() };
      const length = new TextEncoder().encode(body.text).length;
      if (length === 0) throw new Error("Type a message.");
      if (length > MAX_TEXT_LENGTH)
        throw new Error(`The message has ${length} bytes. Shorten it to ${MAX_TEXT_LENGTH}.`);
      if (body.boards.length === 0) throw new Error("Choose at least one board.");
      return form.sendWrite({
        method: "POST",
        path: "v1/alerts",
        body,
        description: `alert ${isolateText(body.text)}`,
        savedOutcome: "alert_sent",
      });
    },
  );
}
