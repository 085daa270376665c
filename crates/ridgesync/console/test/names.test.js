// Names of items, boards and devices in messages and histories.

import assert from "node:assert/strict";
import { test } from "node:test";
import { attemptForm, createBoard, createItem, findRow, openConsole, submitForm, tapButton } from "./browser.js";
import { startDevices } from "./fleet.js";

test("a lost move and a device's edits name items by their titles, also deleted ones", async (context) => {
  const [archive, engine] = await startDevices(context, "hq", "engine-12");
  const { page: enginePage } = await openConsole(context, engine);
  const [crew, camp] = [await createBoard(enginePage, "Crew"), await createBoard(enginePage, "Camp")];
  await createItem(enginePage, "task", { Title: "Scout" });
  const [task] = Object.keys(await engine.readItems(camp));
  await createItem(enginePage, "supply", { Title: "Hose", Count: "10" });
  await engine.syncWith(archive);
  await tapButton(enginePage, "Move");
  await enginePage.getByLabel("To board", { exact: true }).selectOption(crew);
  await enginePage.getByLabel("Draw from board", { exact: true }).selectOption(camp);
  await enginePage.getByText("10 now").waitFor();
  await submitForm(enginePage, { Amount: "4" });
  await archive.request("PUT", "/v1/clock", { offset_s: 60 });
  await archive.commit({ op: "delete", board: camp, item: task });
  await engine.syncWith(archive);

  const { page, assertClean } = await openConsole(context, archive);
  await tapButton(page, "Conflicts (1)");
  await findRow(page, "A move to Crew lost").getByText("Hose on Camp: count -4").waitFor();
  await tapButton(page, "History");
  await page.getByRole("dialog").getByText("Hose on Camp: count -4").waitFor();
  await tapButton(page, "Close");
  await tapButton(page, "Fleet");
  await tapButton(findRow(page, "engine-12"), "Edits");
  await page.getByText("Scout: moved from Camp to Crew").waitFor();
  assertClean();
});

test("a history names an item by its id if another item has since taken that id", async (context) => {
  const [archive] = await startDevices(context, "hq");
  const [board, to] = [await archive.createBoard("Division A"), await archive.createBoard("Engine 12")];
  const cache = await archive.createBoard("Cache");
  await archive.commit(
    { op: "create", board, item: "t-1", fields: { title: "Cut line" } },
    { op: "create", board, item: "t-2", fields: { title: "Scout" } },
    { op: "create", board: cache, item: "hose", fields: {}, counters: { count: 40 } },
  );
  await archive.commit(
    { op: "move", board, item: "t-1", to },
    { op: "move", board, item: "t-2", to },
    { op: "add", board: cache, item: "hose", counter: "count", delta: -2 },
  );
  await archive.commit({ op: "delete", board: to, item: "t-1" });
  await archive.commit({ op: "create", board, item: "t-1", fields: { title: "Evacuate the school" } });

  const { page } = await openConsole(context, archive);
  await tapButton(page, "Cache");
  await tapButton(findRow(page, "hose"), "Edit");
  await tapButton(page, "History");
  await page.getByText("t-1: moved from Division A to Engine 12; Scout: moved from").waitFor();
});

test("boards, items and devices with equal names are told apart", async (context) => {
  const [archive, first, second] = await startDevices(context, "hq", "engine-12", "engine-12");
  const { page: firstPage } = await openConsole(context, first);
  const expectedLines = [];
  const boards = [];
  while (boards.length < 2) {
    const board = await createBoard(firstPage, "Camp");
    await createItem(firstPage, "task", { Title: "Scout" });
    const [item] = Object.keys(await first.readItems(board));
    expectedLines.push(`Scout (${item}) on Camp (${board}): created`);
    boards.push(board);
  }
  for (const device of [first, second]) await device.syncWith(archive);
  /** @type {{devices: {device: number, board_count: number}[]}} */
  const { devices } = await archive.request("GET", "/v1/devices?search=engine");
  const [secondLabel, firstLabel] = devices
    .sort((left, right) => left.board_count - right.board_count)
    .map(({ device }) => `engine-12 (#${device})`);

  const { page, assertClean } = await openConsole(context, archive);
  await tapButton(page, "All items");
  for (const board of boards) await page.getByRole("heading", { name: `Camp (${board})` }).waitFor();
  await tapButton(page, "Status");
  for (const label of [firstLabel, secondLabel]) await findRow(page, label).waitFor();
  await tapButton(page, "Fleet");
  await tapButton(findRow(page, firstLabel), "Edits");
  for (const line of expectedLines) await findRow(page, line).getByText(`${firstLabel}, `).waitFor();
  assertClean();
});

test("alerts and holders tell devices with one name apart", async (context) => {
  const [archive, reader, ...engines] = await startDevices(context, "hq", "reader", "engine-12", "engine-12");
  const { page: archivePage } = await openConsole(context, archive);
  const board = await createBoard(archivePage, "Camp");
  const order = await archive.request("POST", "/v1/alerts", { boards: [board], text: "Withdraw" });
  const labels = [];
  for (const [index, engine] of engines.entries()) {
    await engine.syncWith(archive, [board]);
    await engine.request("POST", `/v1/alerts/${order.id}/ack`);
    await engine.request("POST", "/v1/alerts", { boards: [board], text: `Report ${index}` });
    await engine.syncWith(archive);
    labels.push(`engine-12 (#${(await engine.request("GET", "/v1/status")).device})`);
  }

  // The reader has met neither device.
  await reader.syncWith(archive, [board]);
  const { page, assertClean } = await openConsole(context, reader);
  for (const [index, label] of labels.entries())
    await findRow(page, `Report ${index}`).getByText(`From ${label} to Camp`).waitFor();
  await page.locator("#alerts-tab").tap();
  for (const label of labels) await page.getByText("Acknowledged by 2:").filter({ hasText: label }).waitFor();
  assertClean();

  for (const alert of (await archive.request("GET", "/v1/alerts?unacknowledged=true")).alerts)
    await archive.request("POST", `/v1/alerts/${alert.id}/ack`);
  await createItem(archivePage, "task", { Title: "Scout" });
  await engines[0].syncWith(archive);
  await tapButton(archivePage, "Edit");
  await tapButton(archivePage, "History");
  await tapButton(archivePage, "Who has it?");
  await archivePage.locator("section", { hasText: "Known to show it: 1 device" }).getByText(labels[0]).waitFor();
  await archivePage.locator("section", { hasText: "Not confirmed: 2 devices" }).getByText(labels[1]).waitFor();
});

test("a move is in view beside a long note that another client has changed", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { page } = await openConsole(context, device);
  const [to, board] = [await createBoard(page, "Crew"), await createBoard(page, "Camp")];
  await createItem(page, "task", { Title: "Scout", note: "old ".repeat(500) });
  const [item] = Object.keys(await device.readItems(board));
  await page.setViewportSize({ width: 600, height: 960 });
  await tapButton(page, "Edit");
  await device.commit(
    { op: "set", board, item, fields: { note: "new ".repeat(500) } },
    { op: "move", board, item, to },
  );
  const dialog = await attemptForm(page, { note: "own ".repeat(500) });
  const message = dialog.getByText(/^The task has moved to Crew\..* note has a new value/);
  assert.ok(await message.evaluate((element) => element.scrollHeight <= element.clientHeight));
  await dialog.getByText("Changed while you were editing, to: new new").waitFor();
});

test("the line of an alert to seven boards names the reader's board", async (context) => {
  const [sender, reader] = await startDevices(context, "sender", "reader");
  const boards = [];
  for (let index = 1; index <= 7; index += 1) boards.push(await sender.createBoard(`Crew ${index}`));
  await sender.request("POST", "/v1/alerts", { boards, text: "Wind shift" });
  await reader.syncWith(sender, [boards[6]]);
  const { page } = await openConsole(context, reader);
  await page.getByText(/From sender to Crew 7, .* and 2 more/).waitFor();
});
