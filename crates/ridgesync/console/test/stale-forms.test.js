// Forms whose item or board changes while they are open.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  attemptForm,
  checkLayout,
  createIncident,
  fillForm,
  findRow,
  openBoard,
  submitForm,
  tapButton,
} from "./browser.js";
import { startDevices } from "./fleet.js";

/** @param {import("node:test").TestContext} context */
async function openIncident(context) {
  const [device, peer] = await startDevices(context, "dispatcher", "engine-12");
  const boards = await createIncident(device);
  return { device, peer, ...boards, ...(await openBoard(context, device, "Division A")) };
}

test("Edit follows its own task, and never another item with its id", async (context) => {
  const { device, tasks, crew, cache, page, assertClean } = await openIncident(context);
  await device.commit({ op: "create", board: cache, item: "line", fields: { title: "Rope", status: "open" } });
  await tapButton(findRow(page, "Ridge Road"), "Edit");
  await device.commit({ op: "move", board: tasks, item: "line", to: crew });
  await (await attemptForm(page, { status: "done" })).getByText("The task has moved to Engine 12.").waitFor();
  await device.commit({ op: "delete", board: crew, item: "line" });
  await device.commit({ op: "create", board: crew, item: "line", fields: { title: "Hose line", status: "open" } });
  await (await attemptForm(page)).getByText("The item was deleted").waitFor();
  for (const board of [crew, cache]) assert.equal((await device.readItems(board)).line.fields.status, "open");
  assertClean();
});

test("Edit follows a task whose board has been closed or left", async (context) => {
  const { device, tasks, crew, cache, page } = await openIncident(context);
  await tapButton(findRow(page, "Ridge Road"), "Edit");
  await device.commit({ op: "move", board: tasks, item: "line", to: cache });
  await device.request("PATCH", `/v1/boards/${tasks}`, { closed: true });
  await (await attemptForm(page, { status: "done" })).getByText("The task has moved to").waitFor();
  await device.commit({ op: "move", board: cache, item: "line", to: crew });
  await device.request("PATCH", "/v1/replica-set", { leave: [cache] });
  await (await attemptForm(page)).getByText("The task has moved to Engine 12.").waitFor();
  await submitForm(page);
  assert.equal((await device.readItems(crew)).line.fields.status, "done");
});

test("Edit follows its task when an earlier item takes over the id", async (context) => {
  const { device, peer, tasks, crew, page } = await openIncident(context);
  await peer.syncWith(device, [tasks, crew]);
  await peer.commit({ op: "create", board: crew, item: "1", fields: { title: "Earlier", status: "open" } });
  await peer.commit({ op: "move", board: crew, item: "1", to: tasks });
  await device.request("PUT", "/v1/clock", { offset_s: 60 });
  await device.commit({ op: "create", board: tasks, item: "1", fields: { title: "Later", status: "open" } });
  await tapButton(findRow(page, "Later"), "Edit");
  await peer.syncWith(device);
  await (await attemptForm(page, { status: "done" })).getByText("The item changed").waitFor();
  await submitForm(page);
  await findRow(page, "Later").getByText("status: done").waitFor();
  assert.equal((await device.readItems(tasks))["1"].fields.status, "open");
});

test("Delete refuses an item that has gained a field or another count", async (context) => {
  const { device, tasks, page } = await openIncident(context);
  for (const [title, operation] of Object.entries({
    Scout: { op: "set", item: "scout", fields: { note: "urgent" } },
    "Saw fuel": { op: "add", item: "fuel", counter: "count", delta: 50 },
  })) {
    await tapButton(findRow(page, title), "Edit");
    await tapButton(page, "Delete item");
    await device.commit({ ...operation, board: tasks });
    await (await attemptForm(page)).getByText("The item has changed").waitFor();
    await tapButton(page, "Close");
  }
  assert.equal(Object.keys(await device.readItems(tasks)).length, 4);
});

test("Move and Restock refuse a new item with the id of theirs", async (context) => {
  const { device, tasks, crew, page } = await openIncident(context);
  await tapButton(findRow(page, "Scout"), "Move");
  await page.getByLabel("To board", { exact: true }).selectOption(crew);
  await device.commit({ op: "delete", board: tasks, item: "scout" }, { op: "create", board: tasks, item: "scout" });
  await (await attemptForm(page)).getByText("The item has changed").waitFor();
  await tapButton(page, "Close");
  await tapButton(page, "Restock");
  await device.commit(
    { op: "delete", board: tasks, item: "fuel" },
    { op: "create", board: tasks, item: "fuel", counters: { count: 3 } },
  );
  await (await attemptForm(page)).getByText("The supply has been deleted").waitFor();
  assert.deepEqual(await device.readItems(crew), {});
  assert.equal((await device.readItems(tasks)).fuel.counters.count, 3);
});

test("the copy of a deleted supply has a count that the form shows", async (context) => {
  const { device, tasks, page } = await openIncident(context);
  await tapButton(findRow(page, "Saw fuel"), "Edit");
  await device.commit({ op: "delete", board: tasks, item: "fuel" });
  const dialog = await attemptForm(page, { unit: "cans" });
  await dialog.getByText("counts from when this form opened").waitFor();
  assert.equal(await dialog.getByLabel("count").inputValue(), "18");
  await checkLayout(page, "copy");
  await tapButton(await fillForm(page, { count: "5" }), "Save as a new item");
  await findRow(page, "unit: cans").getByText("5", { exact: true }).waitFor();
});

test("Move shows the present count of the supply that is chosen, and says if that is deleted", async (context) => {
  const { device, crew, cache, page } = await openIncident(context);
  await device.commit({ op: "create", board: cache, item: "pump", counters: { count: 100 } });
  await tapButton(findRow(page, "Scout"), "Move");
  await page.getByLabel("To board", { exact: true }).selectOption(crew);
  await page.getByLabel("Draw from board", { exact: true }).selectOption(cache);
  const supply = page.getByLabel("Supply", { exact: true });
  await supply.getByText("pump (count: 100)").waitFor({ state: "attached" });
  await device.commit({ op: "add", board: cache, item: "pump", counter: "count", delta: -99 });
  await page.getByText("3 edits only on this device").waitFor();
  await supply.selectOption({ index: 2 });
  await (await fillForm(page, { Amount: "2" })).getByText("1 now, -1 afterwards.").waitFor();
  await (await attemptForm(page)).getByText("would fall below zero").waitFor();
  await device.commit({ op: "delete", board: cache, item: "pump" });
  await (await attemptForm(page, { Amount: "1" })).getByText("The supply has been deleted").waitFor();
  assert.deepEqual(await device.readItems(crew), {});
});

test("a draw that another one overtakes applies once, or asks if it would go below zero", async (context) => {
  const { device, tasks, page } = await openIncident(context);
  const overtakeNextWrite = () =>
    page.route(
      "**/v1/transactions*",
      (route) =>
        device
          .commit({ op: "add", board: tasks, item: "fuel", counter: "count", delta: -8 })
          .then(() => route.fallback()),
      { times: 1 },
    );
  await overtakeNextWrite();
  await tapButton(page, "Draw");
  await submitForm(page, { Amount: "2" });
  await findRow(page, "Saw fuel").getByText("8", { exact: true }).waitFor();
  await overtakeNextWrite();
  await tapButton(page, "Draw");
  await (await attemptForm(page, { Amount: "2" })).getByText("would fall below zero").waitFor();
  assert.equal((await device.readItems(tasks)).fuel.counters.count, 0);
});

test("Rename or close shows a concurrent change before it overwrites it", async (context) => {
  const { device, tasks, page } = await openIncident(context);
  await tapButton(page, "Rename or close");
  await device.request("PATCH", `/v1/boards/${tasks}`, { name: "Ridge Fire", closed: true });
  await (await attemptForm(page, { Name: "Division B" })).getByText("it is named Ridge Fire, and is closed").waitFor();
  assert.equal((await device.listBoards()).find(({ id }) => id === tasks)?.name, "Ridge Fire");
  await submitForm(page);
  await page.getByText("Saved: board Division B, closed.").waitFor();
});
