// Conflicts, and closed boards.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  attemptForm,
  checkLayout,
  createIncident,
  findRow,
  openBoard,
  openConsole,
  startSync,
  submitForm,
  tapButton,
} from "./browser.js";
import { startDevices } from "./fleet.js";

test("a conflict says who moved the task and what was drawn, and can be accepted", async (context) => {
  const [dispatcher, engine] = await startDevices(context, "dispatcher", "engine-12");
  const { tasks, crew, cache } = await createIncident(dispatcher);
  await engine.syncWith(dispatcher, [tasks, cache]);
  await engine.request("PUT", "/v1/clock", { offset_s: 60 });
  /** @param {string} to @param {number} delta */
  const buildMove = (to, delta) => [
    { op: "move", board: tasks, item: "line", to },
    { op: "add", board: cache, item: "hose", counter: "count", delta },
  ];
  await dispatcher.commit(...buildMove(crew, -6));
  await engine.commit(...buildMove(cache, -8));
  const { page, assertClean } = await openConsole(context, engine);
  await startSync(page, dispatcher.listen);
  await tapButton(page, "Conflicts (2)");
  const row = findRow(page, "A move to Engine 12 lost to a move to Camp cache.");
  for (const text of ["Cut line on Ridge Road", "Moved by dispatcher, ", "hose on Camp cache: count -6"])
    await row.getByText(text).waitFor();
  await checkLayout(page, "conflicts");
  await tapButton(row, "Accept");
  await page.route("**/v1/conflicts/accept", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await submitForm(page);
  await tapButton(page, "Conflicts (1)");
  await engine.syncWith(dispatcher);
  assert.equal((await dispatcher.request("GET", "/v1/conflicts")).total_count, 1);

  await tapButton(findRow(page, "Overdrawn: count is -4"), "History");
  await findRow(page, "count -8").getByText("engine-12, ").waitFor();
  await checkLayout(page, "history");
  await tapButton(page, "Close");
  await tapButton(findRow(page, "Overdrawn: count is -4"), "Show");
  await findRow(page, "Hose").getByText("-4").waitFor();
  assertClean();
});

test("a closed board leaves the tablets, and an edit that was in flight is reported", async (context) => {
  const [archive, engine] = await startDevices(context, "hq", "engine-12");
  const { tasks } = await createIncident(archive);
  await engine.syncWith(archive, [tasks]);
  const tablet = await openBoard(context, engine, "Division A");
  await engine.commit({ op: "set", board: tasks, item: "line", fields: { status: "done" } });
  const { page, assertClean } = await openBoard(context, archive, "Division A");
  await tapButton(page, "Rename or close");
  await page.getByLabel("Closed").check();
  await checkLayout(page, "rename");
  await submitForm(page, { Name: "Ridge Fire 2027" });
  await page.getByRole("button", { name: "Ridge Fire 2027 (closed)" }).waitFor();
  await page.getByRole("button", { name: "New task" }).waitFor({ state: "hidden" });
  await checkLayout(page, "closed");

  await tapButton(findRow(tablet.page, "Scout"), "Edit");
  await engine.syncWith(archive);
  await tablet.page.getByText("Ridge Fire 2027 was closed, and has left this device.").waitFor();
  await (await attemptForm(tablet.page, { status: "done" })).getByText("no longer stores the board").waitFor();
  await tapButton(page, "Conflicts (1)");
  await findRow(page, "Cut line on Ridge Road").getByText("The edit is kept.").waitFor();
  assertClean();
  tablet.assertClean();
});

test("a pending task stays in sight, with what is known of it", async (context) => {
  const [dispatcher, engine, crewLead] = await startDevices(context, "dispatcher", "engine-12", "crew-lead");
  const { tasks, crew, cache } = await createIncident(dispatcher);
  await engine.syncWith(dispatcher, [tasks, crew]);
  await crewLead.syncWith(dispatcher, [tasks, crew]);
  await engine.request("PUT", "/v1/clock", { offset_s: 60 });
  await dispatcher.commit(
    { op: "set", board: tasks, item: "line", fields: { status: "urgent" } },
    { op: "move", board: tasks, item: "line", to: cache },
  );
  await engine.commit({ op: "move", board: tasks, item: "line", to: crew });
  await crewLead.syncWith(dispatcher);
  await crewLead.syncWith(engine);
  const { page, assertClean } = await openBoard(context, crewLead, "Engine 12");
  await findRow(page, "Ridge Road").getByText("Pending: status changed on Camp cache").waitFor();
  await checkLayout(page, "pending");
  await tapButton(page, "Edit");
  await page.getByText("Last change", { exact: false }).waitFor();
  await submitForm(page, { priority: "7" });
  await findRow(page, "priority: 7").waitFor();
  await crewLead.commit({ op: "create", board: crew, item: "refuel", fields: { priority: 2 } });
  await tapButton(page, "Sort and filter");
  await page.getByLabel("Filter by").selectOption("priority");
  await submitForm(page);
  await findRow(page, "Ridge Road").waitFor({ state: "detached" });
  assertClean();
});

test("a crew whose move lost sees the task's title, and cannot accept an overdraw that has grown", async (context) => {
  const [dispatcher, engine] = await startDevices(context, "dispatcher", "engine-12");
  const { tasks, crew, cache } = await createIncident(dispatcher);
  await engine.syncWith(dispatcher, [tasks, crew]);
  const draw = { op: "add", board: tasks, item: "fuel", counter: "count", delta: -20 };
  await engine.commit({ op: "move", board: tasks, item: "line", to: crew }, draw);
  await dispatcher.request("PUT", "/v1/clock", { offset_s: 60 });
  await dispatcher.commit({ op: "move", board: tasks, item: "line", to: cache });
  for (let round = 0; round < 2; round += 1) await engine.syncWith(dispatcher);
  const { page, assertClean } = await openConsole(context, engine);
  await tapButton(page, "Conflicts (2)");
  await findRow(page, "A move to Engine 12 lost").getByText("Cut line on Ridge Road").waitFor();
  await tapButton(findRow(page, "Overdrawn"), "Accept");
  await engine.commit(draw);
  await (await attemptForm(page)).getByText("has changed since this form opened, and nothing was accepted").waitFor();
  assertClean();
});
