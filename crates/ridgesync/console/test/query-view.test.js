// The view across boards.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  attemptCondition,
  checkLayout,
  createBoard,
  createIncident,
  createItem,
  fillForm,
  findRow,
  openConsole,
  openTab,
  submitForm,
  tapButton,
} from "./browser.js";
import { startDevices } from "./fleet.js";

/** @import {Page} from "playwright-core" */

const TITLES = "#query-list :is(h3, .title)";

/** Waits until the list has exactly these board names and item titles. @param {Page} page @param {string[]} expected */
function waitForTitles(page, expected) {
  return page.waitForFunction(
    ([selector, text]) => [...document.querySelectorAll(selector)].map((title) => title.textContent).join("|") === text,
    [TITLES, expected.join("|")],
  );
}

test("a crew follows its open tasks across boards, and each is listed once while it moves", async (context) => {
  const [device] = await startDevices(context, "engine-12");
  const { tasks, crew } = await createIncident(device);
  const { page, assertClean } = await openConsole(context, device);
  await tapButton(page, "All items");
  await page.getByText("5 matching items.").waitFor();
  await (await attemptCondition(page, "status", "is", "OPEN")).waitFor({ state: "detached" });
  await waitForTitles(page, ["Division A", "Cut line on Ridge Road", "Scout the water source"]);
  await checkLayout(page, "all-items");

  const lineCounts = await page.evaluateHandle((selector) => {
    const counts = new Set();
    const countLines = () =>
      counts.add([...document.querySelectorAll(selector)].filter((title) => /Cut line/.test(title.textContent)).length);
    new MutationObserver(countLines).observe(document.body, { childList: true, subtree: true });
    return counts;
  }, TITLES);
  for (let index = 0; index < 21; index += 1) {
    const [board, to] = index % 2 ? [crew, tasks] : [tasks, crew];
    await device.commit({ op: "move", board, item: "line", to });
  }
  // Every second move gives the same titles, so a later change marks the last.
  await device.commit({ op: "set", board: tasks, item: "scout", fields: { title: "Scout the creek" } });
  await waitForTitles(page, ["Division A", "Scout the creek", "Engine 12", "Cut line on Ridge Road"]);
  assert.deepEqual(await lineCounts.evaluate((counts) => [...counts]), [1]);

  await tapButton(findRow(page, "Cut line"), "Edit");
  await submitForm(page, { status: "done" });
  await waitForTitles(page, ["Division A", "Scout the creek"]);
  assert.equal((await device.readItems(crew)).line.fields.status, "done");

  await tapButton(page, 'Remove condition: status is "OPEN"');
  await (await attemptCondition(page, "count", "is less than", "")).getByText("needs a number or a text").waitFor();
  await submitForm(page, { Value: "15" });
  await waitForTitles(page, ["Camp cache", "Hose"]);
  await tapButton(page, "Open board");
  await page.getByRole("heading", { name: "Camp cache", level: 2 }).waitFor();
  assertClean();
});

test("the view shows users' text as text, says what it lacks, and recovers after a restart", async (context) => {
  const [device, peer] = await startDevices(context, "engine-12", "dispatcher");
  const markup = '<img src=x onerror="alert(1)">';
  const [board, joining] = [await device.createBoard(markup), await peer.createBoard("Division B")];
  const fields = { title: `${markup}\ndata: {}`, [markup]: markup };
  await device.commit({ op: "create", board, item: "a", fields });
  await peer.commit(
    ...Array.from({ length: 250 }, (_, index) => ({ op: "create", board: joining, item: `task-${index}` })),
  );
  await device.syncWith(peer);
  await device.request("PATCH", "/v1/replica-set", { join: [joining] });
  const { page, assertClean } = await openConsole(context, device);
  await tapButton(page, "All items");
  await waitForTitles(page, [markup, fields.title]);
  await page.getByText("Not searched, since still joining: Division B.").waitFor();
  await (await attemptCondition(page, markup, "is not", `${markup} 2`)).waitFor({ state: "detached" });
  await checkLayout(page, "all-items-markup");
  assert.equal(await page.locator("img").count(), 0);

  await device.syncWith(peer);
  await page.getByText("200 of 251 matching items.").waitFor();
  assert.equal(await page.getByText("still joining").count(), 0);
  await page.getByLabel("Search all boards").fill("x".repeat(5000));
  await page.getByText("search length 5000 exceeds the limit 4096").waitFor();
  await page.getByLabel("Search all boards").fill("task-249");
  await waitForTitles(page, ["Division B", "task-249"]);

  await device.kill();
  await page.getByText("This list may be out of date.").waitFor();
  await device.start();
  await device.commit({ op: "move", board: joining, item: "task-249", to: board });
  await waitForTitles(page, [markup, "task-249"]);
  await page.getByText("This list may be out of date.").waitFor({ state: "detached" });
  assertClean();
});

test("a task that may match is listed as pending until its value arrives", async (context) => {
  const [crew, dispatcher, mover] = await startDevices(context, "crew", "dispatcher", "mover");
  const { tasks, crew: other, cache } = await createIncident(dispatcher);
  await mover.syncWith(dispatcher, [tasks, cache]);
  await crew.syncWith(dispatcher, [tasks]);
  const { page, assertClean } = await openConsole(context, crew);
  await tapButton(page, "All items");
  await (await attemptCondition(page, "status", "is", "started")).waitFor({ state: "detached" });
  await page.getByText("0 matching items.").waitFor();

  await dispatcher.commit({ op: "set", board: tasks, item: "line", fields: { status: "started" } });
  await dispatcher.commit({ op: "move", board: tasks, item: "line", to: other });
  await mover.request("PUT", "/v1/clock", { offset_s: 60 });
  await mover.commit({ op: "move", board: tasks, item: "line", to: cache });
  await mover.commit({ op: "move", board: cache, item: "line", to: tasks });
  for (const peer of [dispatcher, mover]) await crew.syncWith(peer);
  await page.locator("#query-list").getByText("Pending: status changed on Engine 12").waitFor();

  for (let round = 0; round < 2; round += 1) await crew.syncWith(dispatcher);
  await findRow(page, "Cut line").getByText("status: started").waitFor();
  await page.getByText("1 matching item.").waitFor();
  assert.equal(await page.locator("#query-list").getByText("Pending").count(), 0);
  assertClean();
});

test("a condition reads each spelling of a number, and names the order of a text", async (context) => {
  const [device] = await startDevices(context, "engine-12");
  const { page, assertClean } = await openConsole(context, device);
  await createBoard(page, "Camp");
  await createItem(page, "supply", { Title: "Hose", Count: "5" });
  await createItem(page, "task", { Title: "Scout", severity: "low", sector: "1.10" });
  await tapButton(page, "All items");
  for (const [field, comparison, value, expectedLabel, expectedTitle] of [
    ["count", "is less than", "10.0", "count is less than 10", "Hose"],
    ["count", "is less than", "9.50 ", "count is less than 9.5", "Hose"],
    ["count", "is", "5.0", 'count is "5.0"', "Hose"],
    ["count", "is not", "5.0", 'count is not "5.0"', "Scout"],
    ["sector", "is", "1.10", 'sector is "1.10"', "Scout"],
    ["severity", "is at least", "high", 'severity is at least "high" (in the order A to Z)', "Scout"],
  ]) {
    await page.getByText("2 matching items.").waitFor();
    await (await attemptCondition(page, field, comparison, value)).waitFor({ state: "detached" });
    await waitForTitles(page, ["Camp", expectedTitle]);
    await tapButton(page, `Remove condition: ${expectedLabel}`);
  }
  assertClean();
});

test("a condition on a number also selects text that shows it", async (context) => {
  const [device] = await startDevices(context, "engine-12");
  const { page, assertClean } = await openConsole(context, device);
  const board = await createBoard(page, "Camp");
  const crews = { Number: 12, Other: "7", Text: "12" };
  for (const [title, crew] of Object.entries(crews))
    await device.commit({ op: "create", board, item: title, fields: { title, crew } });
  await tapButton(page, "Sort and filter");
  await page.getByLabel("Filter by").selectOption("crew");
  await page.getByLabel("With the value").selectOption({ value: '{"crew":12}' });
  await submitForm(page);
  await findRow(page, "Other").waitFor({ state: "detached" });
  for (const title of ["Number", "Text"]) await findRow(page, title).waitFor();

  await tapButton(page, "All items");
  for (const [comparison, value, ...expectedTitles] of [
    ["is", "12", "Number", "Text"],
    ["is not", "12", "Other"],
    ["is more than", "9", "Number", "Text"],
  ]) {
    await page.getByText("3 matching items.").waitFor();
    await (await attemptCondition(page, "crew", comparison, value)).waitFor({ state: "detached" });
    await waitForTitles(page, ["Camp", ...expectedTitles]);
    await tapButton(page, `Remove condition: crew ${comparison} ${value}`);
  }
  assertClean();
});

test("seven visible windows stay current, also after the one with the streams has closed", async (context) => {
  const [device] = await startDevices(context, "engine-12");
  const { page, assertClean } = await openConsole(context, device);
  await createBoard(page, "Camp");
  await createItem(page, "task", { Title: "Scout" });
  const windows = [page];
  while (windows.length < 7) windows.push(await openTab(page));
  for (const window of windows) {
    await tapButton(window, "All items");
    await waitForTitles(window, ["Camp", "Scout"]);
  }
  for (const title of ["Cut line", "Mop up"]) {
    await tapButton(page, "Edit");
    await submitForm(page, { title });
    for (const window of windows) await waitForTitles(window, ["Camp", title]);
    await windows.pop()?.close();
  }
  await page.getByLabel("Search all boards").fill("hose");
  await page.getByText("0 matching items.").waitFor();
  assertClean();
});

test("the second tap on Save does not open the task that the form covered", async (context) => {
  const [device] = await startDevices(context, "engine-12");
  const { page } = await openConsole(context, device);
  await createBoard(page, "Camp");
  for (const title of ["Scout", "Cut line"]) await createItem(page, "task", { Title: title });
  await page.setViewportSize({ width: 600, height: 960 });
  await tapButton(page, "All items");
  await tapButton(findRow(page, "Scout"), "Edit");
  const dialog = await fillForm(page, { title: "Scout north" });
  await dialog.locator("button.primary").tap({ trial: true });
  await page.clock.install();
  await page.clock.pauseAt(Date.now() + 3_600_000);
  await submitForm(page);
  await page.clock.runFor(200);
  await findRow(page, "Cut line").getByRole("button", { name: "Edit" }).tap({ force: true });
  assert.equal(await dialog.count(), 0);
  await page.clock.resume();
  // The clock's jump can time out a request, and the page shifts when that error disappears.
  await page.locator("#refresh-error").waitFor({ state: "hidden" });
  await page.locator("#delivery-state.warning").waitFor();
  await tapButton(findRow(page, "Scout north"), "Edit");
  await dialog.getByRole("heading", { name: "Edit Scout north" }).waitFor();
});
