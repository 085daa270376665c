// What the console says about delivery and freshness, with moves, gateways and several archives.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { test } from "node:test";
import { createIncident, fillForm, findRow, openBoard, openConsole, submitForm, tapButton } from "./browser.js";
import { startDevices } from "./fleet.js";

/** @import {Page} from "playwright-core" */
/** @import {Device} from "./fleet.js" */

/** Creates a task in the open board, and returns its id. @param {Page} page @param {Device} device @param {string} board */
async function createOrder(page, device, board) {
  await tapButton(page, "New task");
  await submitForm(page, { Title: "Hold the ridge", status: "open" });
  return Object.entries(await device.readItems(board)).find(([, item]) => item.fields.title === "Hold the ridge")?.[0];
}

/** @param {Page} page @param {string} rowText */
async function readHolders(page, rowText) {
  await tapButton(findRow(page, rowText), "Who has it?");
  const sections = page.getByRole("dialog").last().locator("section");
  await sections.first().waitFor();
  return (await sections.allInnerTexts()).map((text) => text.replace(/\s+/g, " ").trim());
}

for (const isConcurrent of [false, true])
  test(`an edit is not confirmed until the crew of a ${isConcurrent ? "concurrent" : "later"} move has it`, async (context) => {
    const [archive, first, second, mover] = await startDevices(context, "hq", "first", "second", "mover");
    const { tasks, crew } = await createIncident(archive);
    const { page, assertClean } = await openBoard(context, archive, "Division A");
    const item = await createOrder(page, archive, tasks);
    await second.syncWith(archive, [crew]);
    if (isConcurrent) await mover.syncWith(archive, [tasks, crew]);
    await archive.commit({ op: "set", board: tasks, item, fields: { status: "evacuate" } });
    await (isConcurrent ? mover : archive).commit({ op: "move", board: tasks, item, to: crew });
    if (isConcurrent) {
      // The second crew is current after the edit, and before the move.
      await second.syncWith(archive);
      await mover.request("PATCH", "/v1/replica-set", { leave: [tasks, crew] });
      await mover.syncWith(archive);
    }
    await first.syncWith(archive, [tasks]);
    const readEditHolders = async () => {
      await page.reload();
      await tapButton(page, "Engine 12");
      await tapButton(findRow(page, "Hold the ridge"), "Edit");
      await tapButton(page, "History");
      return readHolders(page, "set status: evacuate");
    };
    assert.deepEqual(await readEditHolders(), ["Not confirmed: 1 device second", "Known to show it: 0 devices"]);
    await second.syncWith(archive);
    assert.deepEqual(await readEditHolders(), ["Not confirmed: 0 devices", "Known to show it: 1 device second"]);
    assertClean();
  });

for (const hasLost of [false, true])
  test(`a device's ${hasLost ? "lost" : "winning"} move lists only the devices that store the task`, async (context) => {
    const [archive, mover, source, destination] = await startDevices(context, "hq", "mover", "source", "destination");
    const { tasks, crew, cache } = await createIncident(archive);
    const { page } = await openBoard(context, archive, "Division A");
    const item = await createOrder(page, archive, tasks);
    await destination.syncWith(archive, [crew]);
    await mover.syncWith(archive, [tasks, crew, cache]);
    await mover.commit(
      { op: "move", board: tasks, item, to: hasLost ? cache : crew },
      { op: "add", board: cache, item: "hose", counter: "count", delta: -1 },
    );
    await archive.request("PUT", "/v1/clock", { offset_s: 30 });
    if (hasLost) await archive.commit({ op: "move", board: tasks, item, to: crew });
    await mover.request("PATCH", "/v1/replica-set", { leave: [crew] });
    await mover.syncWith(archive);
    await source.syncWith(archive, [tasks, cache]);
    await tapButton(page, "Fleet");
    await tapButton(findRow(page, "mover"), "Edits");
    assert.deepEqual(await readHolders(page, "moved from"), [
      "Not confirmed: 1 device destination",
      "Known to show it: 0 devices",
    ]);
    await page.getByText("The task is now on Engine 12.").waitFor();
  });

test("an archive that is cut off from another shows its age, and does not count the holders", async (context) => {
  const [first, second, engine] = await startDevices(context, "hq", "hq-2", "engine-12");
  const { tasks } = await createIncident(first);
  await engine.syncWith(first, [tasks]);
  await second.syncWith(first);
  await second.request("PUT", "/v1/clock", { offset_s: 5 * 3600 + 60 });
  const { page } = await openBoard(context, second, "Division A");
  await page.getByText("Has everything that an archive had 5 hours ago.").waitFor();
  await createOrder(page, second, tasks);
  await tapButton(findRow(page, "Hold the ridge"), "Edit");
  await tapButton(page, "History");
  assert.equal((await readHolders(page, "created"))[0], "Not confirmed: unknown");
});

test("a restored archive shows the transaction that it lacks", async (context) => {
  const [archive, engine, late] = await startDevices(context, "hq", "engine-12", "late");
  const { tasks, crew } = await createIncident(archive);
  await engine.syncWith(archive, [tasks]);
  const backupDirectory = `${archive.dataDirectory}-backup`;
  await archive.kill();
  cpSync(archive.dataDirectory, backupDirectory, { recursive: true });
  await archive.start();
  const { id } = await engine.commit({ op: "set", board: tasks, item: "line", fields: { status: "done" } });
  await engine.syncWith(archive);
  await late.request("POST", "/v1/sync", { address: archive.listen, join: [crew], relay: false });
  await archive.kill();
  rmSync(archive.dataDirectory, { recursive: true });
  cpSync(backupDirectory, archive.dataDirectory, { recursive: true });
  await archive.start();
  await late.syncWith(archive);
  const { page } = await openConsole(context, archive);
  await page.locator("#delivery-state.failure").getByText("1 edit missing here").waitFor();
  await tapButton(page, "Status");
  await findRow(page, `Edit ${id} by `).waitFor();
  await findRow(page, "all that an archive had").getByText("unknown").waitFor();
});

/** Returns an archive, a gateway with a complete metered session to it, and a tablet. @param {import("node:test").TestContext} context */
async function startCamp(context) {
  const [archive, gateway, tablet] = await startDevices(context, "hq", "gateway", "engine-12");
  const boards = await createIncident(archive);
  await gateway.kill();
  await gateway.start("--metered-peer", archive.listen);
  while (!(await gateway.request("GET", "/v1/sessions")).sessions[0]?.is_complete) context.signal.throwIfAborted();
  return { archive, gateway, tablet, ...boards };
}

test("an archive's own edit never waits for an archive", { timeout: 120_000 }, async (context) => {
  const { archive, gateway, tablet, tasks, crew } = await startCamp(context);
  /** @param {() => Promise<unknown>} isDone */
  const syncUntil = async (isDone) => {
    do await tablet.syncWith(gateway, [tasks, crew]);
    while (!(await isDone()) && !context.signal.aborted);
  };
  await syncUntil(async () => (await tablet.request("GET", "/v1/status")).active_board_count === 2);
  await archive.commit({ op: "move", board: tasks, item: "line", to: crew });
  await syncUntil(async () => (await tablet.readItems(crew)).line);
  const { page } = await openConsole(context, tablet);
  await page.getByText("No edits waiting").waitFor();
});

test("a new board is listed and joined through a gateway that lacks it", { timeout: 120_000 }, async (context) => {
  const { archive, gateway, tablet } = await startCamp(context);
  const board = await archive.createBoard("Division Z");
  await archive.commit({ op: "create", board, item: "order", fields: { title: "Hold the ridge" } });
  // Like an edit, a name takes up to 5 s to cross a metered link.
  while (!(await gateway.listBoards()).some(({ name }) => name === "Division Z")) context.signal.throwIfAborted();
  const { page } = await openConsole(context, tablet);
  await tapButton(page, "Join");
  const dialog = await fillForm(page, { "Peer address": gateway.listen });
  await tapButton(dialog, "Get its board list");
  await dialog.getByLabel("Division Z").check();
  archive.pause();
  await submitForm(page);
  await page.getByText("1 board not yet received").waitFor();
  archive.resume();
  await findRow(page, "Hold the ridge").waitFor();
});
