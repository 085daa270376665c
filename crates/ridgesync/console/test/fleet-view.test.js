// The console of an archive.

import assert from "node:assert/strict";
import { test } from "node:test";
import { checkLayout, createIncident, findRow, openBoard, openConsole, submitForm, tapButton } from "./browser.js";
import { startDevices } from "./fleet.js";

test("after a day at a camp, headquarters sees who has an order, who drew, and what the link cost", async (context) => {
  const [archive, gateway, engine, hotshots] = await startDevices(context, "hq", "gateway", "engine-12", "hotshots");
  const { tasks, cache } = await createIncident(archive);
  let uplinkBytes = 0;
  const useUplink = async () => {
    const report = await gateway.request("POST", "/v1/sync", { address: archive.listen, metered: true });
    uplinkBytes += report.bytes_sent + report.bytes_received;
  };
  /** @param {number} hour */
  const setHour = async (hour) => {
    for (const device of [archive, gateway, engine, hotshots])
      await device.request("PUT", "/v1/clock", { offset_s: hour * 3600 });
  };
  for (let round = 0; round < 2; round += 1) {
    await useUplink();
    for (const tablet of [engine, hotshots]) await tablet.syncWith(gateway, [tasks, cache]);
  }
  await setHour(4);
  await engine.commit({ op: "add", board: cache, item: "hose", counter: "count", delta: -6 });
  await hotshots.commit({ op: "add", board: cache, item: "hose", counter: "count", delta: -8 });
  for (const tablet of [engine, hotshots]) await tablet.syncWith(gateway);
  await useUplink();

  await setHour(9);
  const { page, assertClean } = await openBoard(context, archive, "Division A");
  await tapButton(findRow(page, "Scout"), "Edit");
  await submitForm(page, { status: "evacuate" });
  await useUplink();
  await engine.syncWith(gateway);
  await useUplink();
  assert.equal((await engine.readItems(tasks)).scout.fields.status, "evacuate");

  await tapButton(findRow(page, "Scout"), "Edit");
  await tapButton(page, "History");
  await tapButton(findRow(page, "set status: evacuate"), "Who has it?");
  await page.locator("section", { hasText: "Known to show it: 1 device" }).getByText("engine-12").waitFor();
  await page.locator("section", { hasText: "Not confirmed: 1 device" }).getByText("hotshots").waitFor();
  await checkLayout(page, "holders");
  await page.reload();

  await tapButton(page, "Conflicts (1)");
  await tapButton(findRow(page, "Overdrawn: count is -4"), "History");
  await findRow(page, "count -6").getByText("engine-12, ").waitFor();
  await findRow(page, "count -8").getByText("hotshots, ").waitFor();
  await tapButton(page, "Close");

  await tapButton(page, "Fleet");
  await findRow(page, "hotshots").getByText("Last contact: 5 hours ago, through gateway").waitFor();
  await checkLayout(page, "fleet");
  await tapButton(findRow(page, "hotshots"), "Edits");
  await page.getByText("hose on Camp cache: count -8").waitFor();
  await tapButton(page, "Close");
  await tapButton(page, "Link costs");
  const totals = page.locator(".row", { hasText: "Uplink with gateway" }).locator(".count");
  await totals.first().waitFor();
  await checkLayout(page, "links");
  const shownBytes = (await totals.allTextContents()).reduce((sum, text) => sum + Number.parseFloat(text) * 1000, 0);
  assert.ok(Math.abs(shownBytes - uplinkBytes) < 0.05 * uplinkBytes, `${shownBytes} shown, ${uplinkBytes} reported`);
  assertClean();
});

test("a history says where a loss is undetermined, and can search further", async (context) => {
  const [archive] = await startDevices(context, "hq");
  await createIncident(archive);
  const { page, assertClean } = await openBoard(context, archive, "Camp cache");
  // Only a large archive reaches the bound of the search.
  await page.route("**/item/history?*", async (route) => {
    const json = await (await route.fetch()).json();
    json.changes[0].is_loss_undetermined = !route.request().url().includes("exact=true");
    await route.fulfill({ json });
  });
  await tapButton(page, "Edit");
  await tapButton(page, "History");
  const note = page.getByText("It is not known whether a value lost");
  await note.waitFor();
  await tapButton(page, "Check all for lost values");
  await note.waitFor({ state: "detached" });
  await findRow(page, "count: 10").waitFor();
  assert.equal(await note.count(), 0);
  assertClean();
});

test("the fleet view pages 4,000 devices, and shows what is unknown as unknown", async (context) => {
  const [archive] = await startDevices(context, "hq");
  const { page, assertClean } = await openConsole(context, archive);
  const unknown = { release: null, current_as_of_s: null, board_count: null, path: [], is_revoked: false };
  const devices = Array.from({ length: 4000 }, (_, device) => ({
    ...unknown,
    device,
    name: `tablet-${device}`,
    last_contact_s: 1e9 - device,
  }));
  await page.route("**/v1/devices?*", (route) => route.fulfill({ json: { devices } }));
  await tapButton(page, "Fleet");
  await page.getByText("Page 1 of 80").waitFor();
  const text = await page.locator("#device-list .row").first().innerText();
  assert.match(text, /^tablet-3999.*Release: unknown.*current as of: unknown/s);
  assertClean();
});

test("the holders of a task's move are the devices that store its destination", async (context) => {
  const [archive, engine, supplier] = await startDevices(context, "hq", "engine-12", "supplier");
  const { tasks, crew, cache } = await createIncident(archive);
  await engine.syncWith(archive, [tasks, crew, cache]);
  await engine.commit(
    { op: "move", board: tasks, item: "line", to: crew },
    { op: "add", board: cache, item: "hose", counter: "count", delta: -1 },
  );
  await engine.syncWith(archive);
  await supplier.syncWith(archive, [tasks, cache]);
  const { page } = await openBoard(context, archive, "Engine 12");
  await tapButton(page, "Edit");
  await tapButton(page, "History");
  await tapButton(findRow(page, "moved from"), "Who has it?");
  const dialog = page.getByRole("dialog").last();
  await dialog.getByText("engine-12").waitFor();
  assert.doesNotMatch(await dialog.innerText(), /supplier/);
});
