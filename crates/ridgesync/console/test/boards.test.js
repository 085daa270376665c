// The board list and the board view.

import assert from "node:assert/strict";
import { test } from "node:test";
import { checkLayout, createIncident, findRow, openBoard, openConsole, submitForm, tapButton } from "./browser.js";
import { startDevices } from "./fleet.js";

test("pages and searches 600 boards and a board of 20,000 items", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  /** @type {string[]} */
  const boards = [];
  while (boards.length < 600) {
    const names = Array.from({ length: 50 }, (_, index) => `Division ${boards.length + index}`);
    boards.push(...(await Promise.all(names.map((name) => device.createBoard(name)))));
  }
  for (const start of [10_000, 15_000, 20_000, 25_000]) {
    await device.commit(
      ...Array.from({ length: 5000 }, (_, index) => ({
        op: "create",
        board: boards[599],
        item: `task-${start + index}`,
      })),
    );
  }
  const { page, assertClean } = await openConsole(context, device);
  await tapButton(page, "Division 599");
  await tapButton(page, "Next");
  await findRow(page, "task-10025").waitFor();
  assert.equal(await page.locator("#task-list .row").count(), 25);
  await checkLayout(page, "large");
  await page.getByLabel("Find an item").fill("TASK-29999");
  await tapButton(findRow(page, "task-29999"), "Move");
  await page.getByLabel("Search: To board").fill("Division 598");
  await page.locator("option:checked", { hasText: "Division 598" }).waitFor({ state: "attached" });
  await submitForm(page);
  await page.getByLabel("Find a board").fill("598 division");
  await page.locator("#board-list button").nth(1).waitFor({ state: "detached" });
  await tapButton(page, "Division 598");
  await findRow(page, "task-29999").waitFor();
  assertClean();
});

test("a board sorts, filters and counts its tasks", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const board = await device.createBoard("Division A");
  const createTask = (/** @type {unknown} */ _, /** @type {number} */ index) => {
    const fields = {
      title: `Task ${index}`,
      note: "Long note. ".repeat(60),
      priority: index,
      status: index % 2 ? "done" : "open",
    };
    return { op: "create", board, item: `t-${index}`, fields };
  };
  await device.commit(...Array.from({ length: 120 }, createTask));
  const { page, assertClean } = await openConsole(context, device);
  await page.getByRole("heading", { name: "Tasks (120)" }).waitFor();
  await tapButton(page, "Sort and filter");
  const choices = { "Filter by": "status", "With the value": "open", "Sort by": "priority", Order: "9 to 1, Z to A" };
  for (const [name, label] of Object.entries(choices))
    await page.getByLabel(name, { exact: true }).selectOption({ label });
  await checkLayout(page, "filter");
  await submitForm(page);
  await page.getByRole("heading", { name: "Tasks (60 matching)" }).waitFor();
  const row = page.locator("#task-list .row").first();
  assert.deepEqual((await row.locator("p").allTextContents()).slice(0, 3), [
    "Task 118",
    "priority: 118",
    "status: open",
  ]);
  await checkLayout(page, "filtered");
  await tapButton(page, "Next");
  await row.getByText("Task 68").waitFor();
  await tapButton(page, "Clear");
  await row.getByText("Task 0").waitFor();
  assertClean();
});

test("Leave removes the board that it names, also while the node is slow", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { crew } = await createIncident(device);
  const { page, assertClean } = await openBoard(context, device, "Division A");
  device.pause();
  await tapButton(page, "Engine 12");
  await tapButton(page, "Leave");
  await page.getByRole("heading", { name: "Leave Engine 12" }).waitFor();
  device.resume();
  await submitForm(page);
  assert.deepEqual(
    (await device.listBoards()).filter(({ state }) => state === "absent").map(({ id }) => id),
    [crew],
  );
  assertClean();
});

test("the header counts a new board until a peer has met this device", async (context) => {
  const [device, peer] = await startDevices(context, "dispatcher", "engine-12");
  const { page, assertClean } = await openConsole(context, device);
  for (const name of ["Division A", "Division B"]) {
    await device.createBoard(name);
    await page.getByText("1 board only on this device").waitFor();
    await device.syncWith(peer);
    await page.getByText("No edits waiting").waitFor();
  }
  // The form sends a request_id, which a transaction carries to the other devices.
  await tapButton(page, "New board");
  await submitForm(page, { Name: "Division C" });
  await page.getByText("1 board and 1 edit only on this device").waitFor();
  await device.syncWith(peer);
  await page.getByText("All edits on a peer").waitFor();
  assertClean();
});

test("search ignores generated ids, and the list keeps line breaks, large numbers and the order of ids", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const board = await device.createBoard("Division A");
  await device.commit(
    {
      op: "create",
      board,
      item: "6b41000000000000000000a0",
      fields: { title: "Mop up sector 7", note: "Hose 2\n10 pumps" },
    },
    { op: "create", board, item: "6b41000000000000000000b0", fields: { title: "Mop up sector 41", serial: 1 } },
  );
  const { page, assertClean } = await openBoard(context, device, "Division A");
  assert.equal(await page.getByText("10 pumps").innerText(), "note: Hose 2\n10 pumps");
  await tapButton(page, "Sort and filter");
  await page.getByLabel("Order").selectOption({ label: "9 to 1, Z to A" });
  await submitForm(page);
  await page.locator("#task-list .row").first().getByText("sector 41").waitFor();
  await page.getByLabel("Find an item").fill("Mop up sector 41");
  await page.getByRole("heading", { name: "Tasks (1 matching)" }).waitFor();
  await tapButton(page, "Edit");
  await submitForm(page, { serial: "9007199254740993" });
  await tapButton(page, "Sort and filter");
  await page.getByLabel("Filter by").selectOption("serial");
  await submitForm(page);
  await page.getByText("Only serial: 9007199254740993.").waitFor();
  assertClean();
});
