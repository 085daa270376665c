// Text that users type stays until it is saved, and is shown as they typed it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { attemptForm, fillForm, findRow, openBoard, submitForm, tapButton } from "./browser.js";
import { startDevices } from "./fleet.js";

/**
 * Opens a board, and creates the item `Order` in the console with `fields`.
 * @param {import("node:test").TestContext} context @param {Record<string, string>} fields
 */
async function openOrder(context, fields, kind = "task") {
  const [device] = await startDevices(context, "dispatcher");
  const [board, otherBoard] = [await device.createBoard("Division A"), await device.createBoard("Engine 12")];
  const { page } = await openBoard(context, device, "Division A");
  await tapButton(page, `New ${kind}`);
  for (const name of Object.keys(fields)) await tapButton(await fillForm(page, { "New field": name }), "Add field");
  await submitForm(page, { Title: "Order", ...fields, ...(kind === "supply" && { Count: "10" }) });
  const [item] = Object.keys(await device.readItems(board));
  return { device, board, otherBoard, page, item };
}

test("Edit shows both values in view before it overwrites a field of a moved task", async (context) => {
  const fields = { a: "x", b: "x", c: "x", d: "x", status: "open" };
  const { device, board, otherBoard, page, item } = await openOrder(context, fields);
  await page.setViewportSize({ width: 1280, height: 720 });
  await tapButton(page, "Edit");
  await device.commit(
    { op: "set", board, item, fields: { status: "UNSAFE" } },
    { op: "move", board, item, to: otherBoard },
  );
  const message = (await attemptForm(page, { status: "done" })).getByText(
    'status is now "UNSAFE", and you typed "done".',
  );
  await message.waitFor();
  // A form that ignores taps is invisible to `elementFromPoint`.
  await page.locator("dialog:not(.debouncing)").waitFor();
  const isUncovered = await message.evaluate((element) => {
    const { left, top, height } = element.getBoundingClientRect();
    return document.elementFromPoint(left + 30, top + height / 2) === element && element.scrollTop === 0;
  });
  assert.ok(isUncovered);
  assert.equal((await device.readItems(otherBoard))[item].fields.status, "UNSAFE");
});

test("equal right-to-left lines of a note have equal layouts", async (context) => {
  const line = "\u05de North \u05d0\u05dc South";
  const { page } = await openOrder(context, { note: `${line}\n${line}` });
  const orders = await page.locator("#task-list p", { hasText: "North" }).evaluate((element) => {
    const node = /** @type {Text} */ (element.firstChild);
    const listOffsets = (/** @type {RegExp} */ pattern) =>
      [...node.data.matchAll(pattern)].map(({ index }) => {
        const range = new Range();
        range.setStart(node, index);
        range.setEnd(node, index + 1);
        return range.getBoundingClientRect().left;
      });
    return listOffsets(/North/g).map((left, index) => left > listOffsets(/South/g)[index]);
  });
  assert.deepEqual(orders, [true, true]);
});

test("a write that is repeated after a crash is saved in every tab", async (context) => {
  const { device, page } = await openOrder(context, {}, "supply");
  const otherPage = await page.context().newPage();
  await otherPage.goto(`http://${device.api}/#token=${device.token}`);
  await findRow(otherPage, "Order").waitFor();
  await tapButton(page, "Draw");
  await device.kill();
  const dialog = await attemptForm(page, { Amount: "3" });
  await otherPage.getByText("Finding out whether").waitFor();
  await device.start();
  await dialog.getByText("this was not saved").waitFor();
  await otherPage.getByText(/^Not saved: /).waitFor();
  await submitForm(page);
  for (const tab of [page, otherPage]) {
    await tab.getByText(/^Saved: /).waitFor();
    assert.equal(await tab.locator("#write-notice .notice").count(), 1);
  }
});

test("text is sorted by its numbers, under a caption that promises no rank", async (context) => {
  const { page } = await openOrder(context, { crew: "Crew 9" });
  await tapButton(page, "New task");
  await submitForm(page, { Title: "Other", crew: "Crew 13" });
  for (const [label, expectedFirst] of [
    ["9 to 1, Z to A", "Crew 13"],
    ["1 to 9, A to Z", "Crew 9"],
  ]) {
    await tapButton(page, "Sort and filter");
    await page.getByLabel("Sort by").selectOption({ label: "crew" });
    await page.getByLabel("Order", { exact: true }).selectOption({ label });
    await submitForm(page);
    await page.getByText(`Sorted by crew, ${label}.`).waitFor();
    await page.locator("#task-list .row").first().getByText(expectedFirst).waitFor();
  }
});

test("typed text outlasts a cancelled delete, and Escape while the node is down", async (context) => {
  const { device, board, page, item } = await openOrder(context, { status: "open" });
  await tapButton(page, "Edit");
  await tapButton(await fillForm(page, { status: "road is out" }), "Delete item");
  await tapButton(page, "Close");
  await device.kill();
  const dialog = await attemptForm(page);
  await dialog.getByText("Finding out").waitFor();
  for (let count = 0; count < 3; count += 1) await page.keyboard.press("Escape");
  await device.start();
  await dialog.getByText("this was not saved").waitFor();
  await submitForm(page);
  assert.equal((await device.readItems(board))[item].fields.status, "road is out");
});

test("a supply gets no field with the name of its counter", async (context) => {
  const { page } = await openOrder(context, {}, "supply");
  for (const button of ["Edit", "New supply"]) {
    await tapButton(page, button);
    const dialog = await fillForm(page, { "New field": "count" });
    await tapButton(dialog, "Add field");
    await dialog.getByText("count is a count of this supply").waitFor();
    assert.equal(await dialog.getByLabel("count", { exact: true }).locator("visible=true").count(), 0);
    await tapButton(dialog, "Close");
  }
});
