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

test("a file that is removed, or whose form is closed during the upload, is not sent", async (context) => {
  const [hq, engine] = await startDevices(context, "hq", "engine-12");
  const board = await hq.createBoard("Division A");
  await hq.commit({ op: "create", board, item: "line", fields: { title: "Cut line" } });
  await engine.syncWith(hq, [board]);
  const { page } = await openBoard(context, engine, "Division A");
  const chooseFile = async (/** @type {string} */ name) => {
    await tapButton(findRow(page, "Cut line"), "Edit");
    await tapButton(page, "Attach a file");
    const file = { name, mimeType: "video/mp4", buffer: Buffer.alloc(1_000_000, name) };
    await page.getByLabel("File", { exact: true }).setInputFiles(file);
  };
  await chooseFile("removed.mp4");
  await submitForm(page);
  await page.getByRole("button", { name: "removed.mp4" }).waitFor();
  await tapButton(findRow(page, "Cut line"), "Edit");
  await tapButton(page, "Remove the attachment");
  await submitForm(page);

  // The node stores the file, and its response never reaches the page.
  const stored = new Promise((resolve) => page.route("**/v1/blobs?*", (route) => route.fetch().then(resolve)));
  await chooseFile("cancelled.mp4");
  await page.getByRole("button", { name: "Attach", exact: true }).click();
  await stored;
  await page.getByText("Close cancels that.").waitFor();
  await Promise.all([page.waitForEvent("requestfailed"), tapButton(page, "Close")]);

  await engine.syncWith(hq);
  assert.deepEqual((await hq.readItems(board)).line.fields, { title: "Cut line" });
  assert.equal((await engine.request("GET", "/v1/status")).attachments.withheld_count, 2);
  assert.equal((await hq.request("GET", "/v1/status")).attachments.used_bytes, 0);
});
