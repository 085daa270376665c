// Alerts: the banner that stays until each is acknowledged, the list with the acknowledgements, and the form.

import { getJson, isOutcomeUnknown, requestJson } from "./api.js";
import { createChecklist } from "./controls.js";
import { labelBoards, listBoards, loadBoardNames } from "./directory.js";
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

/**
 * @typedef {object} Alert
 * @property {string} id
 * @property {string[]} boards
 * @property {string} text
 * @property {string} device_name
 * @property {number} sent_at_s
 * @property {string[]} acknowledged_by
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
/** A tap this soon after the alerts have moved was meant for another alert. */
const DOUBLE_TAP_INTERVAL_MS = 500;

export class AlertView {
  #listedCount = PAGE_ALERT_COUNT;
  /** The ids of the unacknowledged alerts in the banner, and when they last replaced others. */
  #banner = { ids: "", changeTimeMs: -Infinity };
  #requestRefresh;

  /** @param {() => void} requestRefresh */
  constructor(requestRefresh) {
    this.#requestRefresh = requestRefresh;
    getElement("send-alert").onclick = openAlertForm;
  }

  async refresh() {
    const isListShown = !getElement("alerts-view").hidden;
    /** @type {[AlertList, AlertList | null]} */
    const [open, all] = await Promise.all([
      getJson("v1/alerts", { unacknowledged: true, limit: BANNER_ALERT_COUNT }),
      isListShown ? getJson("v1/alerts", { limit: this.#listedCount }) : null,
    ]);
    const alerts = [...open.alerts, ...(all?.alerts ?? [])];
    const getBoardName = await loadBoardNames(alerts.flatMap(({ boards }) => boards.slice(0, MAX_NAMED_BOARD_COUNT)));
    this.#renderBanner(open, getBoardName);
    if (all) this.#renderList(all, getBoardName);
  }

  /** @param {AlertList} list @param {(board: string) => string} getBoardName */
  #renderBanner({ alerts, total_count: totalCount }, getBoardName) {
    const ids = alerts.map(({ id }) => id).join();
    if (ids !== this.#banner.ids)
      this.#banner = { ids, changeTimeMs: this.#banner.ids ? performance.now() : -Infinity };
    const rows = [...alerts].reverse().map((alert) => this.#createRow(alert, getBoardName, []));
    if (totalCount > alerts.length)
      rows.push(createParagraph(`${formatCount(totalCount - alerts.length, "earlier alert")} to acknowledge.`));
    updateChildren(getElement("alert-banner"), rows);
    getElement("alerts-tab").textContent = totalCount ? `Alerts (${totalCount})` : "Alerts";
  }

  /** @param {AlertList} list @param {(board: string) => string} getBoardName */
  #renderList({ alerts, total_count: totalCount }, getBoardName) {
    const rows = [...alerts].reverse().map((alert) => this.#createRow(alert, getBoardName, describeDelivery(alert)));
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
    const lines = [describeOrigin(alert, getBoardName), ...details].map((line) => createParagraph(line));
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
    this.#requestRefresh();
  }
}

/** @param {Alert} alert @param {(board: string) => string} getBoardName */
function describeOrigin(alert, getBoardName) {
  const otherCount = alert.boards.length - MAX_NAMED_BOARD_COUNT;
  const boards = alert.boards.slice(0, MAX_NAMED_BOARD_COUNT).map(getBoardName).join(", ");
  const sender = isolateText(alert.device_name) + (alert.is_sender_revoked ? " (revoked: check this alert)" : "");
  return `From ${sender} to ${boards}${otherCount > 0 ? ` and ${otherCount} more` : ""}, ${formatTime(alert.sent_at_s)}`;
}

/** @param {Alert} alert */
function describeDelivery({ acknowledged_by: names, is_own: isOwn, is_archived: isArchived }) {
  if (names.length > 0) return [`Acknowledged by ${names.length}: ${names.map(isolateText).join(", ")}`];
  return ["No acknowledgement has arrived.", ...(isOwn && !isArchived ? ["No archive is known to have it."] : [])];
}

function openAlertForm() {
  const text = createElement("textarea", { rows: 2, dir: "auto", required: true, ariaLabel: "Message" });
  const findChoices = async (/** @type {string} */ search) =>
    labelBoards(await listBoards({ replicated_only: true, search }));
  const picker = createChecklist("Search: Board", findChoices, "No board of this device matches.");
  const hint = createParagraph("It travels before all other data, to every device that stores one of these boards.");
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
      });
    },
  );
}
