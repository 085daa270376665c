// The console's part of `ridgesync fleet benchmark headquarters`. It reads the requests from the JSON file that its
// argument names, and prints the milliseconds of each, from the tap to the first frame with the result.

import { readFileSync } from "node:fs";
import { launchBrowser } from "./chromium.js";

/** @import {Locator} from "playwright-core" */

const TIMEOUT_MS = 30_000;

const { url, selection, requests } = JSON.parse(readFileSync(process.argv[2], "utf8"));
const browser = await launchBrowser();
const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
page.setDefaultTimeout(TIMEOUT_MS);

/** @param {string} name */
const findButton = (name) => page.getByRole("button", { name, exact: true }).first();

/**
 * Taps `button`, and waits until an element that matches `selector` has the regular expression `text`. Returns the milliseconds since
 * the tap, or with `includesLoad` since the page began to load.
 * @param {Locator} button @param {string} selector @returns {Promise<number>}
 */
function timeTap(button, selector, text = "", includesLoad = false) {
  return button.evaluate(
    async (element, { selector, text, includesLoad, timeoutMs }) => {
      const startMs = includesLoad ? 0 : performance.now();
      /** @type {HTMLElement} */ (element).click();
      while (![...document.querySelectorAll(selector)].some((match) => match.textContent?.match(text))) {
        if (performance.now() - startMs > timeoutMs) throw new Error(`no ${selector} has the text "${text}"`);
        await new Promise(requestAnimationFrame);
      }
      return performance.now() - startMs;
    },
    { selector, text, includesLoad, timeoutMs: TIMEOUT_MS },
  );
}

/** Loads the page anew on `board`, and waits for its items. @param {string} board */
async function openBoard(board) {
  await page.locator("#board-actions:not([hidden])").waitFor({ state: "attached" });
  await page.evaluate((id) => localStorage.setItem("ridgesync-board", id), board);
  await page.reload();
  await page.locator("#board-content").waitFor();
}

/** @param {{board: string, item: string}} request */
async function openEditForm({ board, item }) {
  await openBoard(board);
  await page.getByLabel("Find an item").fill(item);
  await page.locator("#task-count", { hasText: "matching" }).waitFor();
  const row = page.locator(`.row[data-key*='"id":${JSON.stringify(item)}']`);
  await row.getByRole("button", { name: "Edit" }).click();
}

async function openFleetView() {
  await page.reload();
  return timeTap(page.locator("#fleet-tab:visible"), "#device-list .row", "", true);
}

/** @param {string} board @param {() => Promise<void>} fillForm */
async function timeBoardUpdate(board, fillForm) {
  await openBoard(board);
  await findButton("Rename or close").click();
  await fillForm();
  return timeTap(findButton("Save"), "#write-notice", "Saved");
}

async function openConflicts() {
  await page.reload();
  await page.locator("#board-content").waitFor();
  return timeTap(page.locator("#conflicts-tab"), "#conflicts-view > *");
}

/** @type {Record<string, (request: any) => Promise<number>>} */
const MEASUREMENTS = {
  list_devices: openFleetView,
  list_holders: async (request) => {
    await openEditForm(request);
    await findButton("History").click();
    return timeTap(findButton("Who has it?"), "dialog h3", "Known to show it");
  },
  read_item_history: async (request) => {
    await openEditForm(request);
    return timeTap(findButton("History"), "dialog .row");
  },
  read_device_changes: async ({ device }) => {
    await openFleetView();
    await page.getByLabel("Find a device").fill(`device-${device}`);
    const button = page.locator(`#device-list .row[data-key="${device}"] button`);
    return timeTap(button, "dialog .fields > *", "^(?!Loading)");
  },
  list_links: async () => {
    await openFleetView();
    return timeTap(findButton("Link costs"), "dialog section");
  },
  rename_board: ({ board, name }) => timeBoardUpdate(board, () => page.getByLabel("Name", { exact: true }).fill(name)),
  close_board: ({ board }) => timeBoardUpdate(board, () => page.getByLabel("Closed").check()),
  list_conflicts: openConflicts,
  accept_conflict: async ({ id }) => {
    await openConflicts();
    await page.locator(`.row[data-key^="${id}/"]`).getByRole("button", { name: "Accept" }).click();
    return timeTap(page.locator("dialog button.primary"), "#write-notice", "Saved");
  },
  find_items: async ({ board }) => {
    await openBoard(board);
    await findButton("Sort and filter").click();
    for (const [index, label] of ["Filter by", "With the value", "Sort by"].entries())
      await page.getByLabel(label, { exact: true }).selectOption({ label: selection[index] });
    return timeTap(findButton("Apply"), "#task-count", "matching");
  },
  join_board: async ({ address, name }) => {
    await findButton("Join").click();
    await page.getByLabel("Peer address").fill(address);
    const listMs = await timeTap(findButton("Get its board list"), "dialog input[type=checkbox]");
    await page.getByLabel("Search: Board").fill(name);
    await page.getByLabel(name, { exact: true }).check();
    return listMs + (await timeTap(page.locator("dialog button.primary"), "#board-content:not([hidden]) .row"));
  },
};

try {
  await page.goto(url);
  const durationsMs = [];
  for (const request of requests) durationsMs.push(await MEASUREMENTS[request.type](request));
  console.log(JSON.stringify(durationsMs));
} finally {
  await browser.close();
}
