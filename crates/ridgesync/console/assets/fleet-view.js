// An archive's view of the devices.

import { getJson } from "./api.js";
import { createSelect } from "./controls.js";
import { countNames } from "./directory.js";
import {
  createButton,
  createElement,
  createPager,
  createParagraph,
  createRow,
  getElement,
  getInput,
  setKey,
  updateChildren,
} from "./dom.js";
import { formatAge, formatCount, getNodeTimeS, isolateText } from "./format.js";
import { Form } from "./forms.js";
import { createChangeList } from "./history.js";
import { openLinkUsage } from "./links.js";

/**
 * @typedef {object} Device
 * @property {number} device
 * @property {string} name
 * @property {string | null} release
 * @property {number} last_contact_s
 * @property {string[]} path
 * @property {boolean} is_revoked
 * @property {number | null} current_as_of_s
 * @property {number | null} board_count
 */

const PAGE_SIZE = 50;
const PERIODS_S = { "24 hours": 86_400, "7 days": 7 * 86_400, "All time": Infinity };

export class FleetView {
  #pageIndex = 0;
  #requestRefresh;

  /** @param {() => void} requestRefresh */
  constructor(requestRefresh) {
    this.#requestRefresh = requestRefresh;
    getElement("device-filter").oninput = () => this.#showPage(0);
    getElement("show-links").onclick = openLinkUsage;
  }

  /** Lists the devices with the oldest contact first. */
  async refresh() {
    /** @type {{devices: Device[]}} */
    const { devices } = await getJson("v1/devices", { search: getInput("device-filter").value });
    devices.sort((left, right) => left.last_contact_s - right.last_contact_s);
    const pageCount = Math.max(1, Math.ceil(devices.length / PAGE_SIZE));
    this.#pageIndex = Math.min(this.#pageIndex, pageCount - 1);
    const nameCounts = countNames(devices);
    const rows = devices
      .slice(this.#pageIndex * PAGE_SIZE, (this.#pageIndex + 1) * PAGE_SIZE)
      .map((device) => createDeviceRow(device, nameCounts.get(device.name) !== 1));
    updateChildren(getElement("device-list"), [
      createParagraph(`${formatCount(devices.length, "device")}, the longest silent first.`, "empty"),
      ...rows,
      ...createPager(this.#pageIndex, pageCount, (pageIndex) => this.#showPage(pageIndex)),
    ]);
  }

  /** @param {number} pageIndex */
  #showPage(pageIndex) {
    this.#pageIndex = pageIndex;
    this.#requestRefresh();
  }
}

/** @param {Device} device @param {boolean} isNameShared */
function createDeviceRow(device, isNameShared) {
  const label = isolateText(device.name) + (isNameShared ? ` (#${device.device})` : "");
  const path = device.path.length ? `, through ${device.path.map(isolateText).join(", ")}` : ", directly";
  const boards = device.board_count === null ? "Boards" : formatCount(device.board_count, "board");
  const details = [
    `Last contact: ${formatAge(device.last_contact_s)}${path}. Release: ${device.release ?? "unknown"}.`,
    `${boards}, current as of: ${formatAge(device.current_as_of_s, "unknown")}.`,
  ];
  const button = createButton("Edits", () => openDeviceChanges(device, label));
  return setKey(String(device.device), createRow(label + (device.is_revoked ? " (revoked)" : ""), details, button));
}

/** @param {Device} device @param {string} label */
function openDeviceChanges({ device }, label) {
  const choices = Object.entries(PERIODS_S).map(([label, durationS]) => ({ label, value: String(durationS) }));
  const period = createSelect("Period", choices);
  const list = createElement("div");
  const showChanges = () => {
    const query = { since_s: Math.max(0, Math.floor(getNodeTimeS() - Number(period.select.value))), limit: PAGE_SIZE };
    list.replaceChildren(
      createChangeList(null, (after) => getJson(`v1/devices/%23${device}/changes`, { ...query, after })),
    );
  };
  period.select.onchange = showChanges;
  showChanges();
  new Form(`Edits by ${label}`, [period.element, list]);
}
