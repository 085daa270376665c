// Meetings and joins.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  checkLayout,
  createBoard,
  createIncident,
  createItem,
  fillForm,
  findRow,
  openConsole,
  startSync,
  submitForm,
  tapButton,
} from "./browser.js";
import { startDevices } from "./fleet.js";

test("a new tablet lists, joins and downloads boards in one form", async (context) => {
  const [dispatcher, engine] = await startDevices(context, "dispatcher", "engine-12");
  await createIncident(dispatcher);
  const { page, assertClean } = await openConsole(context, engine);
  await tapButton(page, "Join");
  await tapButton(await fillForm(page, { "Peer address": dispatcher.listen }), "Get its board list");
  await page.getByLabel("Camp cache").check();
  await page.getByLabel("Search: Board").fill("12 engine");
  await page.getByLabel("Division A").waitFor({ state: "detached" });
  await page.getByLabel("Engine 12").check();
  await checkLayout(page, "join");
  await submitForm(page);
  await findRow(page, "Hose").waitFor();
  await page.getByText("Synced with dispatcher").waitFor();
  assert.equal((await engine.request("GET", "/v1/status")).active_board_count, 2);
  assertClean();
});

test("a sync's result and the board say that a mistyped id is still joining", async (context) => {
  const [dispatcher, engine] = await startDevices(context, "dispatcher", "engine-12");
  const { page, assertClean } = await openConsole(context, engine);
  await tapButton(page, "Join");
  await fillForm(page, { "Peer address": dispatcher.listen, "Search: Board": "00000900000000AB" });
  await page.getByLabel("no board with this id is known here").check();
  await submitForm(page);
  await page.getByText("Still waiting: 1 board not yet received").waitFor();
  await page.getByText("If it is mistyped, leave the board.").waitFor();
  await checkLayout(page, "joining");
  assertClean();
});

test("a sync shows progress in every view, can be cancelled, and never blocks the page", async (context) => {
  const [dispatcher, engine] = await startDevices(context, "dispatcher", "engine-12");
  const { page, assertClean } = await openConsole(context, engine);
  dispatcher.pause();
  for (let attemptCount = 0; attemptCount < 8; attemptCount += 1) await startSync(page, dispatcher.listen);
  await tapButton(page, "Status");
  await page.getByText("no answer for").waitFor();
  await checkLayout(page, "syncing");
  await engine.createBoard("Engine 12");
  await page.getByText("1 board only on this device").waitFor();
  await tapButton(page, "Cancel");
  await page.getByText("Sync cancelled.").waitFor();
  await dispatcher.kill();
  await startSync(page, dispatcher.listen);
  await page.getByText(`No device answers at ${dispatcher.listen}.`).waitFor();
  await dispatcher.start();
  await page.route("**/v1/sync", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await startSync(page, dispatcher.listen);
  await page.getByText("The sync failed. What arrived is saved.").waitFor();
  await findRow(page, "Address for peers").getByText(engine.listen).waitFor();
  assert.equal((await dispatcher.listBoards()).length, 1);
  assertClean();
});

test("a board shows its true age after a sync that brings nothing, and a failing peer is listed", async (context) => {
  const [archive, engine, crewLead] = await startDevices(context, "hq", "engine-12", "crew-lead");
  const { tasks } = await createIncident(archive);
  for (const device of [engine, crewLead]) {
    await device.syncWith(archive, [tasks]);
    await device.request("PUT", "/v1/clock", { offset_s: 3 * 86_400 + 60 });
  }
  const { page, assertClean } = await openConsole(context, engine);
  await startSync(page, crewLead.listen);
  await page.locator("#sync-notice").getByText("an archive had 3 days ago").waitFor();
  await page.locator("#board-message.warning").getByText("an archive had 3 days ago").waitFor();
  await checkLayout(page, "stale");
  await archive.kill();
  await engine.request("PATCH", "/v1/peers", { add: [{ address: archive.listen }] });
  await page.getByText("1 peer not connected").waitFor();
  await tapButton(page, "Status");
  await findRow(page, archive.listen).getByText("Unreachable").waitFor();
  assertClean();
});

test("the notice of a sync ages, a live peer is connected, and a revoked device is told so", async (context) => {
  const [archive, engine] = await startDevices(context, "hq", "engine-12");
  const { tasks } = await createIncident(archive);
  await engine.syncWith(archive, [tasks]);
  const { page, assertClean } = await openConsole(context, engine);
  await tapButton(findRow(page, "Scout"), "Edit");
  await tapButton(page, "History");
  await page.getByText("This device may lack some changes.").waitFor();
  await page.reload();
  await startSync(page, archive.listen);
  await page.getByText("Synced with hq").waitFor();
  await engine.request("PUT", "/v1/clock", { offset_s: 5 * 3600 + 60 });
  await page.locator("#sync-notice").getByText("an archive had 5 hours ago").waitFor();
  await engine.request("PATCH", "/v1/peers", { add: [{ address: archive.listen }] });
  await tapButton(page, "Status");
  await findRow(page, "hq (archive)").getByText("connected now").waitFor();
  await engine.request("PATCH", "/v1/peers", { remove: [archive.listen] });
  await findRow(page, "hq (archive)").getByText("ago").waitFor();
  archive.revokeDevice("engine-12");
  await startSync(page, archive.listen);
  await page.getByText("This device is revoked, so it cannot sync.").waitFor();
  assertClean();
});

test("Status names the author of a held-back edit", async (context) => {
  const [dispatcher, engine] = await startDevices(context, "dispatcher", "engine-12");
  const { id } = await engine.commit({ op: "create", board: await engine.createBoard("Engine 12"), item: "line" });
  await engine.syncWith(dispatcher);
  const { page } = await openConsole(context, dispatcher);
  const status = await dispatcher.request("GET", "/v1/status");
  const json = { ...status, blocked: [{ waiting: id, missing: id, since_s: status.now_s }] };
  await page.route("**/v1/status?*", (route) => route.fulfill({ json }));
  await tapButton(page, "Status");
  await findRow(page, "Edit by engine-12").getByText(`Waits for edit ${id} by engine-12`).waitFor();
});

test("a sync with a peer that takes none of the edits is a warning", async (context) => {
  const [engine, peer, archive] = await startDevices(context, "engine-12", "peer", "hq");
  await peer.kill();
  await peer.start("--relay-budget", "0");
  const { page, assertClean } = await openConsole(context, engine);
  await createBoard(page, "Crew");
  await createItem(page, "task", { Title: "Scout" });
  await startSync(page, peer.listen);
  await page
    .locator("#sync-notice .warning")
    .getByText(/edits? only on this device/)
    .waitFor();
  await startSync(page, archive.listen);
  await page.locator("#sync-notice .success").getByText("Synced with hq").waitFor();
  assertClean();
});
