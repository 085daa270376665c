// Opens consoles in headless Chromium. SCREENSHOT_DIRECTORY, if set, receives screenshots.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after } from "node:test";
import { launchBrowser } from "./chromium.js";

/** @import {Page} from "playwright-core" */
/** @import {Device} from "./fleet.js" */

const MIN_CONTROL_SIZE = 56;
const VIEWPORTS = {
  portrait: { width: 768, height: 1024 },
  small: { width: 600, height: 960 },
  landscape: { width: 1280, height: 800 },
};

export const browser = await launchBrowser();
after(() => browser.close());

/**
 * Opens the console of `device`. `assertClean` fails if a script threw, the content security policy was
 * violated, or a request left the origin or had the token in its URL.
 * @param {import("node:test").TestContext} context @param {Device} device @param {string} fragment
 */
export async function openConsole(context, device, fragment = `#token=${device.token}`) {
  const profile = await browser.newContext({ viewport: VIEWPORTS.landscape, hasTouch: true });
  const page = await profile.newPage();
  context.after(() => profile.close());
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on(
    "console",
    (message) => /Content.Security.Policy|Trusted/.test(message.text()) && problems.push(message.text()),
  );
  page.on("request", (request) => {
    const url = request.url().split("#")[0];
    if (!url.startsWith(`http://${device.api}/`) || url.includes(device.token)) problems.push(url);
  });
  await page.goto(`http://${device.api}/${fragment}`);
  return { page, assertClean: () => assert.deepEqual(problems, []) };
}

/** @param {Page | import("playwright-core").Locator} scope @param {string} name */
export function tapButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).tap();
}

/** @param {Page} page @param {string} text */
export function findRow(page, text) {
  return page.locator(".row:visible", { hasText: text });
}

/** Fills in the open form, submits it and waits until it closes. @param {Page} page @param {Record<string, string>} values */
export async function submitForm(page, values = {}) {
  await (await attemptForm(page, values)).waitFor({ state: "detached" });
}

/** Fills in the open form and submits it. @param {Page} page @param {Record<string, string>} values */
export async function attemptForm(page, values = {}) {
  const dialog = await fillForm(page, values);
  await dialog.locator("button.primary").tap();
  return dialog;
}

/** @param {Page} page @param {Record<string, string>} values By label. */
export async function fillForm(page, values) {
  const dialog = page.getByRole("dialog");
  for (const [label, value] of Object.entries(values)) await dialog.getByLabel(label, { exact: true }).fill(value);
  return dialog;
}

/** @param {Page} page @param {string} address */
export async function startSync(page, address) {
  await tapButton(page, "Sync");
  await submitForm(page, { "Peer address": address });
}

/** Opens the console of `device` on the board `name`. @param {import("node:test").TestContext} context @param {Device} device @param {string} name */
export async function openBoard(context, device, name) {
  const { page, assertClean } = await openConsole(context, device);
  await tapButton(page, name);
  await page.getByRole("heading", { name }).waitFor();
  return { page, assertClean };
}

/** Checks in each orientation that only the board list overflows, and that controls suit gloves. @param {Page} page @param {string} name */
export async function checkLayout(page, name) {
  for (const [orientation, viewport] of Object.entries(VIEWPORTS)) {
    await page.setViewportSize(viewport);
    const defects = await page.evaluate((minSize) => {
      const elements = [...document.querySelectorAll("body *")].filter((element) => element.checkVisibility());
      const isDefective = (/** @type {Element} */ element) => {
        const { width, height, right } = element.getBoundingClientRect();
        return (
          (right > innerWidth && !element.closest("#board-list > *")) ||
          (element.matches("button, input, select, textarea") && Math.min(width, height) < minSize)
        );
      };
      return elements.filter(isDefective).map((element) => element.outerHTML.slice(0, 100));
    }, MIN_CONTROL_SIZE);
    assert.deepEqual(defects, [], `${name} in ${orientation}`);
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) await page.screenshot({ path: join(directory, `${name}-${orientation}.png`) });
  }
}

/** @param {Device} device */
export async function createIncident(device) {
  const [tasks, crew, cache] = await Promise.all(
    ["Division A", "Engine 12", "Camp cache"].map((name) => device.createBoard(name)),
  );
  await device.commit(
    {
      op: "create",
      board: tasks,
      item: "line",
      fields: { title: "Cut line on Ridge Road", status: "open", priority: 1 },
    },
    {
      op: "create",
      board: tasks,
      item: "mop-up",
      fields: { title: "Mop up the north flank", status: "assigned", priority: 2 },
    },
    {
      op: "create",
      board: tasks,
      item: "scout",
      fields: { title: "Scout the water source", status: "open", priority: 3 },
    },
    {
      op: "create",
      board: tasks,
      item: "fuel",
      fields: { title: "Saw fuel", unit: "litres" },
      counters: { count: 18 },
    },
    { op: "create", board: cache, item: "hose", fields: { title: "Hose" }, counters: { count: 10 } },
  );
  return { tasks, crew, cache };
}

/** Creates a board in the console, which opens it, and returns its id. @param {Page} page @param {string} name */
export async function createBoard(page, name) {
  await tapButton(page, "New board");
  const response = page.waitForResponse((other) => other.url().endsWith("/v1/boards"));
  await submitForm(page, { Name: name });
  const { id } = await (await response).json();
  await page.locator(`#board-list [data-key="${id}"][aria-current="true"]`).waitFor();
  await page.locator("#board-content").waitFor();
  return /** @type {string} */ (id);
}

/**
 * Creates an item on the open board. It adds each of `values` but `Title` and `Count` as a field.
 * @param {Page} page @param {"task" | "supply"} kind @param {Record<string, string>} values By label.
 */
export async function createItem(page, kind, values) {
  await tapButton(page, `New ${kind}`);
  for (const name of Object.keys(values).filter((label) => label !== "Title" && label !== "Count"))
    await tapButton(await fillForm(page, { "New field": name }), "Add field");
  await submitForm(page, values);
  await findRow(page, values.Title).first().waitFor();
}

/** Opens another tab of the same browser profile. @param {Page} page */
export async function openTab(page) {
  const tab = await page.context().newPage();
  await tab.goto(page.url());
  return tab;
}

/** @param {Page} page @param {string} field @param {string} comparison @param {string} value */
export async function attemptCondition(page, field, comparison, value) {
  await tapButton(page, "Add a condition");
  await page.getByLabel("Comparison").selectOption({ label: comparison });
  return attemptForm(page, { "Field or counter": field, Value: value });
}
