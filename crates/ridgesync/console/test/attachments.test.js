// Attachments.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { checkLayout, findRow, openBoard, submitForm, tapButton } from "./browser.js";
import { startDevices } from "./fleet.js";

test("a file is attached, requested on another device, saved, kept by an edit and removed", async (context) => {
  const [hq, engine] = await startDevices(context, "hq", "engine-12");
  const board = await hq.createBoard("Division A");
  await hq.commit({ op: "create", board, item: "line", fields: { title: "Cut line" } });
  const office = await openBoard(context, hq, "Division A");
  await tapButton(findRow(office.page, "Cut line"), "Edit");
  await tapButton(office.page, "Attach a file");
  const file = { name: `${"map of division A ".repeat(5)}.html`, mimeType: "text/html", buffer: Buffer.from("abc") };
  await office.page.getByLabel("File", { exact: true }).setInputFiles(file);
  await submitForm(office.page);
  await engine.syncWith(hq, [board]);

  const { page, assertClean } = await openBoard(context, engine, "Division A");
  const button = page.getByRole("button", { name: "map of division A .html (3 B)" });
  await button.tap();
  await page.getByText("is requested, and 0 B of 3 B are here").waitFor();
  await checkLayout(page, "attachment");
  await engine.syncWith(hq);
  const [download] = await Promise.all([page.waitForEvent("download"), button.tap()]);
  assert.equal(readFileSync(await download.path(), "utf8"), "abc");

  await tapButton(findRow(page, "Cut line"), "Edit");
  await submitForm(page, { title: "Hold line" });
  await tapButton(findRow(page, "Hold line"), "Edit");
  assert.equal(Object.keys((await engine.readItems(board)).line.fields).length, 2);
  await tapButton(page, "Remove the attachment");
  await submitForm(page);
  assert.deepEqual((await engine.readItems(board)).line.fields, { title: "Hold line" });
  assertClean();
  office.assertClean();
});
