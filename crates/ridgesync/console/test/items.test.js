// The forms that change items.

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
  submitForm,
  tapButton,
} from "./browser.js";
import { startDevices } from "./fleet.js";

test("creates, edits and deletes items", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { page, assertClean } = await openConsole(context, device);
  await tapButton(page, "New board");
  assert.equal(page.url(), `http://${device.api}/`);
  await submitForm(page, { Name: "Division A" });
  await tapButton(page, "New supply");
  await submitForm(page, { Title: "Hose", Count: "10" });
  await tapButton(findRow(page, "Hose"), "Draw");
  await submitForm(page, { Amount: "4" });
  await tapButton(findRow(page, "Hose"), "Restock");
  await submitForm(page);
  await findRow(page, "Hose").getByText("7", { exact: true }).waitFor();
  await tapButton(page, "New task");
  await submitForm(page, { Title: "Temporary" });
  await tapButton(findRow(page, "Temporary"), "Edit");
  await tapButton(page, "Delete item");
  await page.getByText("The item is deleted on every device.").waitFor();
  await submitForm(page);
  await findRow(page, "Temporary").waitFor({ state: "detached" });

  const board = (await device.request("GET", "/v1/boards")).boards[0].id;
  await device.commit({
    op: "create",
    board,
    item: "a/b?#",
    fields: { title: "Cut line", priority: 1, note: "x", crew: "7" },
  });
  await tapButton(findRow(page, "Cut line"), "Edit");
  await page.getByText("Last changed by dispatcher").waitFor();
  await checkLayout(page, "edit");
  await device.commit({ op: "set", board, item: "a/b?#", fields: { crew: "12" } });
  await tapButton(await fillForm(page, { "New field": "status" }), "Add field");
  await submitForm(page, { priority: "2", note: "", status: "done" });
  assert.deepEqual((await device.readItems(board))["a/b?#"].fields, {
    title: "Cut line",
    priority: 2,
    crew: "12",
    status: "done",
  });
  assertClean();
});

test("a move and draw is one transaction, which a peer's console shows live", async (context) => {
  const [dispatcher, engine] = await startDevices(context, "dispatcher", "engine-12");
  const { crew, cache } = await createIncident(dispatcher);
  await engine.syncWith(dispatcher, [crew, cache]);
  const peer = await openConsole(context, engine);
  await tapButton(peer.page, "Engine 12");
  const { page, assertClean } = await openConsole(context, dispatcher);
  await tapButton(page, "Division A");
  await findRow(page, "Ridge Road").waitFor();
  await checkLayout(page, "board");
  await tapButton(findRow(page, "Ridge Road"), "Move");
  await page.getByLabel("Search: To board").fill("engine");
  await page.locator("option:checked", { hasText: "Engine 12" }).waitFor({ state: "attached" });
  await page.getByLabel("Draw from board", { exact: true }).selectOption(cache);
  await page.getByLabel("Supply", { exact: true }).selectOption({ label: "Hose (count: 10)" });
  await page.getByLabel("Search: Draw from board").fill("no such board");
  await page.getByLabel("Search: Supply").fill("no such supply");
  await page.getByLabel("Draw from board", { exact: true }).locator("option").nth(2).waitFor({ state: "detached" });
  await checkLayout(page, "move");
  await submitForm(page, { Amount: "3" });
  await page.getByText("1 edit only on this device").waitFor();

  await dispatcher.request("PATCH", "/v1/peers", { add: [{ address: engine.listen }] });
  await findRow(peer.page, "Ridge Road").waitFor();
  assert.equal((await engine.readItems(cache)).hose.counters.count, 7);
  await page.getByText("All edits on a peer").waitFor();
  await tapButton(page, "Status");
  await findRow(page, "live").getByText("engine-12").waitFor();
  await checkLayout(page, "status");
  assertClean();
  peer.assertClean();
});

test("Edit keeps an untouched field that becomes a boolean meanwhile", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { tasks } = await createIncident(device);
  const { page, assertClean } = await openBoard(context, device, "Division A");
  await tapButton(findRow(page, "Ridge Road"), "Edit");
  await page.getByRole("dialog").getByLabel("priority").waitFor();
  await device.commit({ op: "set", board: tasks, item: "line", fields: { status: "held", priority: true } });
  const dialog = await attemptForm(page, { status: "done" });
  await dialog.getByText("Changed while you were editing, to: held").waitFor();
  await submitForm(page, { status: "closed" });
  assert.equal((await device.readItems(tasks)).line.fields.priority, true);
  assertClean();
});

test("Edit shows a concurrent change of the same field, and overwrites it only when saved again", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { tasks } = await createIncident(device);
  const { page, assertClean } = await openBoard(context, device, "Division A");
  await tapButton(findRow(page, "Ridge Road"), "Edit");
  await device.commit({ op: "set", board: tasks, item: "line", fields: { status: "open, wind rising", priority: 5 } });
  const dialog = await attemptForm(page, { status: "open, crew 7 sent" });
  await dialog.getByText("Changed while you were editing, to: open, wind rising").waitFor();
  assert.equal(await dialog.getByLabel("status").inputValue(), "open, crew 7 sent");
  assert.equal(await dialog.getByLabel("priority").inputValue(), "5");
  assert.equal((await device.readItems(tasks)).line.fields.status, "open, wind rising");
  await checkLayout(page, "edit-conflict");
  await submitForm(page, { status: "open" });
  assert.deepEqual((await device.readItems(tasks)).line.fields, {
    title: "Cut line on Ridge Road",
    status: "open",
    priority: 5,
  });

  await tapButton(findRow(page, "Scout"), "Edit");
  await tapButton(page, "Delete item");
  await device.commit({ op: "set", board: tasks, item: "scout", fields: { status: "urgent" } });
  await (await attemptForm(page)).getByText("The item has changed").waitFor();
  assertClean();
});

test("Edit keeps typed text when the task moves or is deleted, and on Escape", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { tasks, crew } = await createIncident(device);
  const { page, assertClean } = await openBoard(context, device, "Division A");
  await tapButton(findRow(page, "Ridge Road"), "Edit");
  const dialog = await fillForm(page, { status: "half done" });
  for (let pressCount = 0; pressCount < 3; pressCount += 1) await page.keyboard.press("Escape");
  await dialog.getByText("Discard what you typed?").waitFor();
  await device.commit({ op: "move", board: tasks, item: "line", to: crew });
  await (await attemptForm(page)).getByText("The task has moved to Engine 12.").waitFor();
  await submitForm(page);
  assert.equal((await device.readItems(crew)).line.fields.status, "half done");

  await tapButton(findRow(page, "Scout"), "Edit");
  await device.commit({ op: "delete", board: tasks, item: "scout" });
  await tapButton(await attemptForm(page, { status: "found a pond" }), "Save as a new item");
  await findRow(page, "found a pond").getByText("Scout the water source").waitFor();
  assertClean();
});

test("Edit keeps each field's type, and Enter saves a one-line value", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const board = await device.createBoard("Division A");
  const fields = { acres: 3, serial: 1, is_safe: false, code: "12", note: "a\r\nb" };
  await device.commit({ op: "create", board, item: "line", fields });
  const { page, assertClean } = await openConsole(context, device);
  await tapButton(page, "Edit");
  const dialog = await attemptForm(page, { acres: "12,5" });
  await dialog.getByText("expected a number").waitFor();
  await dialog.getByLabel("is_safe").selectOption("true");
  await fillForm(page, { acres: "12.50", serial: "18446744073709551615", code: "13" });
  await page.keyboard.press("Enter");
  await findRow(page, "serial: 18446744073709551615").waitFor();
  const expected = { acres: 12.5, serial: 2 ** 64, is_safe: true, code: "13", note: "a\r\nb" };
  assert.deepEqual((await device.readItems(board)).line.fields, expected);
  await tapButton(page, "Edit");
  await submitForm(page, { serial: "2" });
  assert.equal((await device.readItems(board)).line.fields.serial, 2);
  assertClean();
});

test("Draw shows the live count, and needs a confirmation to go below zero", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { cache } = await createIncident(device);
  const { page, assertClean } = await openBoard(context, device, "Camp cache");
  await tapButton(page, "Draw");
  const dialog = await fillForm(page, { Amount: "5" });
  await dialog.getByText("10 now, 5 afterwards.").waitFor();
  await device.commit({ op: "add", board: cache, item: "hose", counter: "count", delta: -8 });
  await dialog.getByText("2 now, -3 afterwards.").waitFor();
  await (await attemptForm(page)).getByText("would fall below zero").waitFor();
  await checkLayout(page, "draw");
  await dialog.getByLabel("Draw more than there is").check();
  await submitForm(page);
  assert.equal((await device.readItems(cache)).hose.counters.count, -3);
  assertClean();
});

test("New task offers the board's fields, refuses a blank title, and can show the task", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { tasks } = await createIncident(device);
  const { page, assertClean } = await openBoard(context, device, "Division A");
  await tapButton(page, "New task");
  const dialog = await attemptForm(page, { Title: " \u00a0", status: "open", priority: "4" });
  assert.equal(await dialog.locator("input:invalid").count(), 1);
  await checkLayout(page, "new-task");
  await submitForm(page, { Title: "Fell the snag " });
  await page.getByText("Saved: new task Fell the snag.").waitFor();
  await tapButton(page, "Show");
  await page.getByRole("heading", { name: "Tasks (1 matching)" }).waitFor();
  const [created] = Object.values(await device.readItems(tasks)).filter(({ fields }) => fields.priority === 4);
  assert.deepEqual(created.fields, { title: "Fell the snag", status: "open", priority: 4 });
  assertClean();
});

test("an added field has the chosen type, or else that of the board or of its value", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { tasks } = await createIncident(device);
  const { page, assertClean } = await openBoard(context, device, "Division A");
  /** @param {string} name */
  const addField = async (name) => tapButton(await fillForm(page, { "New field": name }), "Add field");
  await tapButton(page, "New task");
  await (await attemptForm(page, { Title: "Pump", priority: "00412" })).getByText("keeps no leading zeros").waitFor();
  await page.getByLabel("Type").selectOption("Text");
  await addField("title");
  await page.getByText("The form already has the field title").waitFor();
  await addField("priority");
  await submitForm(page);
  await findRow(page, "Pump").getByText("priority: 00412").waitFor();

  device.pause();
  await tapButton(findRow(page, "Saw fuel"), "Edit");
  assert.ok(await page.getByRole("dialog").getByLabel("New field").isDisabled());
  device.resume();
  for (const name of ["priority", "status", "shelf", "serial"]) await addField(name);
  await submitForm(page, { priority: "1.50", status: "7", shelf: "9", serial: "007" });
  const expected = { title: "Saw fuel", unit: "litres", priority: 1.5, status: "7", shelf: 9, serial: "007" };
  assert.deepEqual((await device.readItems(tasks)).fuel.fields, expected);
  assertClean();
});

test("a repeated text in a numeric field, or one number in a text field, does not change its type", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { tasks } = await createIncident(device);
  for (const [index, acres] of [100, 101, 102.5, "n/a", "n/a"].entries()) {
    const fields = { title: `Plot ${index}`, acres, road: index ? `4N${index}` : 5 };
    await device.commit({ op: "create", board: tasks, item: `plot-${index}`, fields });
  }
  const { page, assertClean } = await openBoard(context, device, "Division A");
  await tapButton(page, "New task");
  await submitForm(page, { Title: "Pump", acres: "2", road: "12" });
  await findRow(page, "Pump").waitFor();
  await tapButton(findRow(page, "Saw fuel"), "Edit");
  await tapButton(await fillForm(page, { "New field": "acres" }), "Add field");
  await submitForm(page, { acres: "1.50" });
  const items = await device.readItems(tasks);
  const [created] = Object.values(items).filter(({ fields }) => fields.title === "Pump");
  assert.deepEqual(created.fields, { title: "Pump", acres: 2, road: "12" });
  assert.equal(items.fuel.fields.acres, 1.5);
  assertClean();
});

test("Move drops the destination that a search chose when the search no longer matches it", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  await createIncident(device);
  const { page } = await openBoard(context, device, "Division A");
  await tapButton(findRow(page, "Scout"), "Move");
  for (const [search, hasText] of Object.entries({ "engine 1": "Engine 12", "engine 13": "No match" })) {
    await page.getByLabel("Search: To board").fill(search);
    await page.locator("option:checked", { hasText }).waitFor({ state: "attached" });
  }
});
