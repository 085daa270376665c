// Restricted boards.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fillForm, findRow, openBoard, openConsole, submitForm, tapButton } from "./browser.js";
import { startDevices } from "./fleet.js";

test("creates a restricted board, and removes it when the grant is withdrawn", async (context) => {
  const [medic] = await startDevices(context, "medic");
  medic.runFleetCommand("grant", "medic", "medical");
  const { page } = await openConsole(context, medic);
  await tapButton(page, "New board");
  await fillForm(page, { Name: "Patients" });
  await page.getByLabel("Who can use it").selectOption("medical");
  await submitForm(page);
  await page.getByText(/Restricted to .?medical/).waitFor();
  assert.equal((await medic.request("GET", "/v1/boards")).boards[0].access_group, "medical");

  medic.runFleetCommand("withdraw", "medic", "medical");
  await page.getByText(/no longer has access to .?medical/).waitFor();
  await page.locator("#board-list button").waitFor({ state: "detached" });
});

test("puts the names of attached files in values, and none in a field name", async (context) => {
  const [medic] = await startDevices(context, "medic");
  medic.runFleetCommand("grant", "medic", "medical");
  const board = (await medic.request("POST", "/v1/boards", { name: "Patients", access_group: "medical" })).id;
  await medic.commit({ op: "create", board, item: "p1", fields: { title: "Burn" } });
  const { page, assertClean } = await openBoard(context, medic, "Patients");
  const names = ["Jane Roe left arm.jpg", "Jane Roe right arm.jpg"];
  for (const name of names) {
    await tapButton(findRow(page, "Burn"), "Edit");
    await tapButton(page, "Attach a file");
    const file = { name, mimeType: "image/jpeg", buffer: Buffer.from(name) };
    await page.getByLabel("File", { exact: true }).setInputFiles(file);
    await submitForm(page);
  }
  const { title, ...attachments } = (await medic.readItems(board)).p1.fields;
  const prefix = (await medic.request("GET", "/v1/status")).attachment_field_prefix;
  assert.deepEqual([title, ...Object.keys(attachments)], ["Burn", `${prefix}1`, `${prefix}2`]);
  assert.deepEqual(
    Object.values(attachments).map(({ name }) => name),
    names,
  );
  assertClean();
});
