// Restricted boards.

import assert from "node:assert/strict";
import { test } from "node:test";
import { attemptForm, fillForm, findRow, openConsole, submitForm, tapButton } from "./browser.js";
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
  const { page, assertClean } = await openConsole(context, medic);
  const names = ["Jane Roe left arm.jpg", "Jane Roe right arm.jpg"];
  for (const name of names) {
    await tapButton(findRow(page, "Burn"), "Edit");
    await tapButton(page, "Attach a file");
    const file = { name, mimeType: "image/jpeg", buffer: Buffer.from(name) };
    await page.getByLabel("File", { exact: true }).setInputFiles(file);
    await submitForm(page);
  }
  const { title, ...attachments } = (await medic.readItems(board)).p1.fields;
  const { field } = await medic.request("GET", `/v1/boards/${board}/item/attachment-field?id=p1`);
  assert.match(field, /^attachment-[0-9a-f]{8}-3$/);
  const prefix = field.slice(0, -1);
  assert.deepEqual([title, ...Object.keys(attachments)], ["Burn", `${prefix}1`, `${prefix}2`]);
  assert.deepEqual(
    Object.values(attachments).map(({ name }) => name),
    names,
  );
  await medic.commit({ op: "set", board, item: "p1", fields: { ward: "B" } });
  await tapButton(page, "New task");
  await page.getByLabel("ward", { exact: true }).waitFor();
  assert.equal(await page.getByLabel(prefix).count(), 0);
  assertClean();
});

test("says that a board is restricted to a device without the grant, which can leave it", async (context) => {
  const [hq, engine, truck] = await startDevices(context, "hq", "engine", "truck");
  hq.runFleetCommand("grant", "hq", "medical");
  const board = (await hq.request("POST", "/v1/boards", { name: "Patients", access_group: "medical" })).id;
  await engine.request("POST", "/v1/sync", { address: hq.listen, names: true });
  const { page } = await openConsole(context, engine);
  await tapButton(page, "Join");
  await page.getByRole("dialog").getByLabel("Search: Board").fill("Patients");
  await page.getByText("This device has no grant for 1 restricted board").waitFor();
  await page.getByRole("dialog").getByLabel("Search: Board").fill(board);
  await page.getByText(/is restricted to .?medical.?; this device has no grant/).waitFor();

  await truck.request("PATCH", "/v1/replica-set", { join: [board] });
  const joiner = (await openConsole(context, truck)).page;
  await joiner.getByText("Joining.").waitFor();
  await truck.syncWith(hq);
  await joiner.getByText(/is restricted to .?medical.?; this device has no grant/).waitFor();
  await tapButton(joiner, "Leave it");
  await joiner.getByText("This device has left board").waitFor();
  hq.runFleetCommand("grant", "truck", "medical");
  await truck.syncWith(hq);
  assert.equal((await truck.listBoards())[0].state, "absent");
});

test("marks restricted boards, and says who can read each board of a refused move", async (context) => {
  const [medic] = await startDevices(context, "medic");
  medic.runFleetCommand("grant", "medic", "medical");
  const board = (await medic.request("POST", "/v1/boards", { name: "Patients", access_group: "medical" })).id;
  const roads = await medic.createBoard("Roads");
  await medic.commit({ op: "create", board, item: "p1", fields: { title: "Burn" } });
  const { page, assertClean } = await openConsole(context, medic);
  await tapButton(page, "Patients (only medical)");
  await tapButton(findRow(page, "Burn"), "Move");
  await page.getByLabel("To board", { exact: true }).selectOption(roads);
  await attemptForm(page);
  await page.getByText("Only access group medical can read Patients. Every device can read Roads.").waitFor();
  assert.deepEqual(await medic.readItems(roads), {});
  assertClean();
});
