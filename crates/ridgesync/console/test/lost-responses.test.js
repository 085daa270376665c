// Each form, when a request or its response is lost.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  attemptForm,
  checkLayout,
  createIncident,
  fillForm,
  findRow,
  openBoard,
  openConsole,
  startSync,
  submitForm,
  tapButton,
} from "./browser.js";
import { startDevices } from "./fleet.js";

/** @import {Page, Route} from "playwright-core" */
/** @import {Device} from "./fleet.js" */

/** @param {Page} page @param {string} row @param {string} button */
const tapRowButton = (page, row, button) => tapButton(findRow(page, row), button);

/**
 * Each form: how to fill it in on the board "Division A", and how often its write has taken effect.
 * @type {Record<string, {open: (page: Page) => Promise<unknown>, countEffects: (device: Device, board: string) => Promise<number>}>}
 */
const FORMS = {
  "New board": {
    open: (page) => tapButton(page, "New board").then(() => fillForm(page, { Name: "Added" })),
    countEffects: async (device) => (await device.listBoards()).filter(({ name }) => name === "Added").length,
  },
  "New task": {
    open: (page) => tapButton(page, "New task").then(() => fillForm(page, { Title: "Added" })),
    countEffects: async (device, board) => Object.keys(await device.readItems(board)).length - 4,
  },
  "New supply": {
    open: (page) => tapButton(page, "New supply").then(() => fillForm(page, { Title: "Added" })),
    countEffects: async (device, board) => Object.keys(await device.readItems(board)).length - 4,
  },
  Edit: {
    open: (page) => tapRowButton(page, "Scout", "Edit").then(() => fillForm(page, { priority: "4" })),
    countEffects: async (device, board) => (await device.readItems(board)).scout.fields.priority - 3,
  },
  Delete: {
    open: (page) => tapRowButton(page, "Scout", "Edit").then(() => tapButton(page, "Delete item")),
    countEffects: async (device, board) => 4 - Object.keys(await device.readItems(board)).length,
  },
  Draw: {
    open: (page) => tapRowButton(page, "Saw fuel", "Draw"),
    countEffects: async (device, board) => 18 - (await device.readItems(board)).fuel.counters.count,
  },
  Restock: {
    open: (page) => tapRowButton(page, "Saw fuel", "Restock"),
    countEffects: async (device, board) => (await device.readItems(board)).fuel.counters.count - 18,
  },
  "Rename or close": {
    open: (page) => tapButton(page, "Rename or close").then(() => fillForm(page, { Name: "Renamed" })),
    countEffects: async (device) => (await device.request("GET", "/v1/status")).unforwarded_count - 1,
  },
  Close: {
    open: (page) => tapButton(page, "Rename or close").then(() => page.getByLabel("Closed").check()),
    countEffects: async (device) => (await device.request("GET", "/v1/status")).unforwarded_count - 1,
  },
  Move: {
    open: async (page) => {
      await tapRowButton(page, "Scout", "Move");
      await page.getByLabel("To board", { exact: true }).selectOption({ label: "Engine 12" });
      await page.getByLabel("Draw from board", { exact: true }).selectOption({ label: "Division A" });
      await page.getByText("18 now").waitFor();
    },
    countEffects: async (device, board) => 18 - (await device.readItems(board)).fuel.counters.count,
  },
};

/** Handles the next write of `page` with `handle`. @param {Page} page @param {(route: Route) => unknown} handle */
async function interceptWrite(page, handle) {
  let isPending = true;
  await page.route("**/v1/**", (route) => {
    if (!isPending || route.request().method() === "GET") return route.fallback();
    isPending = false;
    return handle(route);
  });
}

/** @param {Route} route */
function loseResponse(route) {
  return route.fetch().then(() => route.abort());
}

for (const [name, { open, countEffects }] of Object.entries(FORMS)) {
  test(`${name} applies once after a delayed request and a lost response`, async (context) => {
    const [device] = await startDevices(context, "dispatcher");
    const { tasks } = await createIncident(device);
    const { page, assertClean } = await openBoard(context, device, "Division A");
    await open(page);
    /** @type {import("playwright-core").Request[]} */
    const delayed = [];
    await interceptWrite(page, (route) => delayed.push(route.request()) && route.abort());
    await (await attemptForm(page)).getByText("this was not saved").waitFor();
    assert.equal((await (await page.request.fetch(delayed[0])).json()).error.code, "request_cancelled");
    assert.equal(await countEffects(device, tasks), 0);
    await interceptWrite(page, loseResponse);
    await submitForm(page);
    await page.getByText("Saved: ").waitFor();
    assert.equal(await countEffects(device, tasks), 1);
    assertClean();
  });
}

test("Leave and Join say that a lost response is safe to repeat", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { tasks } = await createIncident(device);
  const { page, assertClean } = await openBoard(context, device, "Division A");
  for (const [action, expectedState] of [
    ["Leave", "absent"],
    ["Join", "active"],
  ]) {
    await tapButton(page, action);
    if (action === "Join") await page.getByLabel("Division A").check();
    await interceptWrite(page, loseResponse);
    await (await attemptForm(page)).getByText("submitting it again is safe").waitFor();
    await submitForm(page);
    assert.equal((await device.listBoards()).find(({ id }) => id === tasks)?.state, expectedState);
  }
  assertClean();
});

test("each form that only reads says that its response was lost, and works when opened again", async (context) => {
  const [archive, engine] = await startDevices(context, "hq", "engine-12");
  const { tasks } = await createIncident(archive);
  await engine.syncWith(archive, [tasks]);
  await engine.commit({ op: "add", board: tasks, item: "fuel", counter: "count", delta: -2 });
  await engine.syncWith(archive);
  const { page, assertClean } = await openBoard(context, archive, "Division A");
  /** Leaves the form open. @param {string} path @param {string} button @param {string} expectedText */
  const checkForm = async (path, button, expectedText) => {
    const openForm = () => page.getByRole("button", { name: button, exact: true }).last().tap();
    const dialog = page.getByRole("dialog").last();
    await page.route(`**/v1/${path}*`, loseResponse, { times: 1 });
    await openForm();
    await dialog.locator(".message.failure").waitFor();
    await tapButton(dialog, "Close");
    await page.locator("dialog .message.failure").waitFor({ state: "detached" });
    await openForm();
    await dialog.getByText(expectedText).first().waitFor();
  };
  await checkForm("boards/*/fields", "Sort and filter", "Filter by");
  await tapButton(page, "Close");
  await tapRowButton(page, "Saw fuel", "Edit");
  await checkForm("boards/*/item/history", "History", "count -2");
  await checkForm("transactions/*/holders", "Who has it?", "engine-12");
  await page.reload();
  await tapButton(page, "Fleet");
  await checkForm("devices/*/changes", "Edits", "count -2");
  await tapButton(page, "Close");
  await checkForm("links", "Link costs", "on uplinks");
  assertClean();
});

test("Sync and the board list of Join say that their response was lost, and can be repeated", async (context) => {
  const [dispatcher, engine] = await startDevices(context, "dispatcher", "engine-12");
  await createIncident(dispatcher);
  const { page, assertClean } = await openConsole(context, engine);
  await interceptWrite(page, loseResponse);
  await startSync(page, dispatcher.listen);
  await page.getByText("The sync failed. What arrived is saved.").waitFor();
  await startSync(page, dispatcher.listen);
  await page.getByText("Synced with dispatcher").waitFor();
  await tapButton(page, "Join");
  await interceptWrite(page, loseResponse);
  await tapButton(page, "Get its board list");
  await page.getByRole("dialog").getByText("The sync failed.").waitFor();
  // Each reload replaces the checkboxes, and none follows that of a search.
  await page.getByLabel("Division A").waitFor();
  await page.getByLabel("Search: Board").fill("Camp");
  await page.getByLabel("Division A").waitFor({ state: "detached" });
  await page.getByLabel("Camp cache").check();
  await submitForm(page);
  await findRow(page, "Hose").waitFor();
  assertClean();
});

for (const [name, response] of Object.entries({
  "a proxy's HTML error": { status: 502, contentType: "text/html", body: "<h1>Bad Gateway</h1>" },
  "a storage error": { status: 500, json: { error: { code: "outcome_unknown", message: "I/O error" } } },
})) {
  test(`after ${name}, a form takes no other values until the outcome is known`, async (context) => {
    const [device] = await startDevices(context, "dispatcher");
    const { cache } = await createIncident(device);
    const { page, assertClean } = await openBoard(context, device, "Camp cache");
    await tapButton(page, "Draw");
    await interceptWrite(page, async (route) => {
      await route.fetch();
      await device.kill();
      await route.fulfill(response);
    });
    const dialog = await attemptForm(page);
    await dialog.getByText("may have been saved").waitFor();
    assert.ok(await dialog.getByLabel("Amount").isDisabled());
    await page.getByText("Status unknown").waitFor();
    await device.start();
    await dialog.waitFor({ state: "detached" });
    assert.equal((await device.readItems(cache)).hose.counters.count, 9);
    await page.getByText("This page may be out of date.").waitFor({ state: "hidden" });
    await device.commit({ op: "create", board: cache, item: "pump" });
    await findRow(page, "pump").waitFor();
    assertClean();
  });
}

test("after a timeout, the next form first says what became of the earlier write", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { cache } = await createIncident(device);
  const { page, assertClean } = await openBoard(context, device, "Camp cache");
  await tapButton(page, "Draw");
  device.pause();
  const dialog = await attemptForm(page);
  await dialog.getByText("may have been saved").waitFor();
  // These texts shift the page when they appear, so a simultaneous tap would miss its button.
  for (const text of ["This page may be out of date.", "Status unknown"]) await page.getByText(text).waitFor();
  await tapButton(dialog, "Close");
  await tapButton(page, "Draw");
  await dialog.getByText("An earlier change may have been saved: draw of 1 Hose").waitFor();
  assert.ok(await dialog.locator("button.primary").isDisabled());
  await checkLayout(page, "unresolved");
  device.resume();
  const outcome = await dialog.getByText("Earlier change. ").textContent();
  assert.equal((await device.readItems(cache)).hose.counters.count, outcome?.includes("Not saved") ? 10 : 9);
  assertClean();
});

test("a reloaded page reports the write that was on its way", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  await createIncident(device);
  const { page } = await openBoard(context, device, "Camp cache");
  await tapButton(page, "Draw");
  await interceptWrite(page, (route) => route.fetch().then(() => page.reload()));
  await attemptForm(page);
  await page.getByText("Saved: draw of 1 Hose.", { exact: true }).waitFor();
});
