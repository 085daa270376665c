// Drives the console in headless Chromium. SCREENSHOT_DIRECTORY, if set, receives screenshots.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, test } from "node:test";
import { chromium } from "playwright-core";
import { startDevices } from "./fleet.js";

/** @import {Page} from "playwright-core" */
/** @import {Device} from "./fleet.js" */

const MIN_CONTROL_SIZE = 56;
const VIEWPORTS = {
  portrait: { width: 768, height: 1024 },
  small: { width: 600, height: 960 },
  landscape: { width: 1024, height: 768 },
};

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"],
});
after(() => browser.close());

/**
 * Opens the console of `device`. `assertClean` fails if a script threw, the content security policy was
 * violated, or a request left the origin or had the token in its URL.
 * @param {import("node:test").TestContext} context @param {Device} device @param {string} fragment
 */
async function openConsole(context, device, fragment = `#token=${device.token}`) {
  const page = await browser.newPage({ viewport: VIEWPORTS.landscape, hasTouch: true });
  context.after(() => page.close());
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on(
    "console",
    (message) => /Content.Security.Policy|Trusted/.test(message.text()) && problems.push(message.text()),
  );
  page.on("request", (request) => {
    const url = request.url().split("#")[0];
    if (!url.startsWith(`http://${device.api}/`) || url.includes(device.token)) problems.push(url);
  });
  await page.goto(`http://${device.api}/${fragment}`);
  return { page, assertClean: () => assert.deepEqual(problems, []) };
}

/** @param {Page | import("playwright-core").Locator} scope @param {string} name */
function tapButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).tap();
}

/** @param {Page} page @param {string} text */
function findRow(page, text) {
  return page.locator(".row:visible", { hasText: text });
}

/** Fills in the open form, submits it and waits until it closes. @param {Page} page @param {Record<string, string>} values */
async function submitForm(page, values = {}) {
  const dialog = page.getByRole("dialog");
  for (const [label, value] of Object.entries(values)) await dialog.getByLabel(label, { exact: true }).fill(value);
  await dialog.locator("button.primary").tap();
  await dialog.waitFor({ state: "detached" });
}

/** Checks in each orientation that nothing overflows and that controls suit gloves. @param {Page} page @param {string} name */
async function checkLayout(page, name) {
  for (const [orientation, viewport] of Object.entries(VIEWPORTS)) {
    await page.setViewportSize(viewport);
    const defects = await page.evaluate((minSize) => {
      const elements = [...document.querySelectorAll("body *")].filter((element) => element.checkVisibility());
      const isDefective = (/** @type {Element} */ element) => {
        const { width, height, right } = element.getBoundingClientRect();
        return (
          right > innerWidth ||
          (element.matches("button, input, select, textarea") && Math.min(width, height) < minSize)
        );
      };
      return elements.filter(isDefective).map((element) => element.outerHTML.slice(0, 100));
    }, MIN_CONTROL_SIZE);
    assert.deepEqual(defects, [], `${name} in ${orientation}`);
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) await page.screenshot({ path: join(directory, `${name}-${orientation}.png`) });
  }
}

/** @param {Device} device */
async function createIncident(device) {
  const [tasks, crew, cache] = await Promise.all(
    ["Division A", "Engine 12", "Camp cache"].map((name) => device.createBoard(name)),
  );
  await device.commit(
    {
      op: "create",
      board: tasks,
      item: "line",
      fields: { title: "Cut line on Ridge Road", status: "open", priority: 1 },
    },
    {
      op: "create",
      board: tasks,
      item: "mop-up",
      fields: { title: "Mop up the north flank", status: "assigned", priority: 2 },
    },
    {
      op: "create",
      board: tasks,
      item: "scout",
      fields: { title: "Scout the water source", status: "open", priority: 3 },
    },
    {
      op: "create",
      board: tasks,
      item: "fuel",
      fields: { title: "Saw fuel", unit: "litres" },
      counters: { count: 18 },
    },
    { op: "create", board: cache, item: "hose", fields: { title: "Hose" }, counters: { count: 10 } },
  );
  return { tasks, crew, cache };
}

test("sign-in refuses a wrong token, and sign-out removes the right one", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { page, assertClean } = await openConsole(context, device, "");
  await page.getByLabel("API token").fill("wrong 火");
  await tapButton(page, "Sign in");
  await page.getByText("The node refused this token.").waitFor();
  await checkLayout(page, "sign-in");
  await page.getByLabel("API token").fill(device.token);
  await tapButton(page, "Sign in");
  await page.getByText("Create a board, or sync").waitFor();
  await tapButton(page, "Status");
  await tapButton(page, "Sign out");
  await page.getByLabel("API token").waitFor();
  assert.equal(await page.evaluate(() => localStorage.getItem("ridgesync-token")), null);
  assertClean();
});

test("creates, edits and deletes items", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { page, assertClean } = await openConsole(context, device);
  await tapButton(page, "New board");
  assert.equal(page.url(), `http://${device.api}/`);
  await submitForm(page, { Name: "Division A" });
  await tapButton(page, "New supply");
  await submitForm(page, { Title: "Hose", Count: "10" });
  await tapButton(findRow(page, "Hose"), "Draw");
  await submitForm(page, { Amount: "4" });
  await tapButton(findRow(page, "Hose"), "Restock");
  await submitForm(page);
  await findRow(page, "Hose").getByText("7", { exact: true }).waitFor();
  await tapButton(page, "New task");
  await submitForm(page, { Title: "Temporary" });
  await tapButton(findRow(page, "Temporary"), "Edit");
  await tapButton(page, "Delete item");
  await page.getByText("The item is deleted on every device.").waitFor();
  await submitForm(page);
  await findRow(page, "Temporary").waitFor({ state: "detached" });

  const board = (await device.request("GET", "/v1/boards")).boards[0].id;
  await device.commit({
    op: "create",
    board,
    item: "a/b?#",
    fields: { title: "Cut line", priority: 1, note: "x", crew: "7" },
  });
  await tapButton(findRow(page, "Cut line"), "Edit");
  await page.getByText("Last changed by dispatcher").waitFor();
  await checkLayout(page, "edit");
  await device.commit({ op: "set", board, item: "a/b?#", fields: { crew: "12" } });
  await submitForm(page, { priority: "2", note: "", "New field": "status", Value: "done" });
  assert.deepEqual((await device.readItems(board))["a/b?#"].fields, {
    title: "Cut line",
    priority: 2,
    crew: "12",
    status: "done",
  });
  assertClean();
});

test("a move and draw is one transaction, which a peer's console shows live", async (context) => {
  const [dispatcher, engine] = await startDevices(context, "dispatcher", "engine-12");
  const { crew, cache } = await createIncident(dispatcher);
  await engine.syncWith(dispatcher, [crew, cache]);
  const peer = await openConsole(context, engine);
  await tapButton(peer.page, "Engine 12");
  const { page, assertClean } = await openConsole(context, dispatcher);
  await tapButton(page, "Division A");
  await findRow(page, "Ridge Road").waitFor();
  await checkLayout(page, "board");
  await tapButton(findRow(page, "Ridge Road"), "Move");
  await page.getByLabel("Search: To board").fill("engine");
  await page.getByLabel("Draw from board", { exact: true }).selectOption(cache);
  await page.getByLabel("Supply", { exact: true }).selectOption({ label: "Hose (count: 10)" });
  await checkLayout(page, "move");
  await submitForm(page, { Amount: "3" });
  await page.getByText("1 edit only on this device").waitFor();

  await dispatcher.request("PATCH", "/v1/peers", { add: [{ address: engine.listen }] });
  await findRow(peer.page, "Ridge Road").waitFor();
  assert.equal((await engine.readItems(cache)).hose.counters.count, 7);
  await page.getByText("All edits on a peer").waitFor();
  await tapButton(page, "Status");
  await findRow(page, "live").getByText("engine-12").waitFor();
  await checkLayout(page, "status");
  assertClean();
  peer.assertClean();
});

test("syncs, joins, lists conflicts and leaves", async (context) => {
  const [dispatcher, engine] = await startDevices(context, "dispatcher", "engine-12");
  const { tasks, crew, cache } = await createIncident(dispatcher);
  const { page, assertClean } = await openConsole(context, engine);
  const syncInConsole = async () => {
    await tapButton(page, "Sync");
    await page.getByLabel("Peer address").fill(dispatcher.listen);
    await tapButton(page.getByRole("dialog"), "Sync");
    await page.getByText("Synced with dispatcher").waitFor();
    await tapButton(page, "Close");
  };
  await syncInConsole();
  await tapButton(page, "Join");
  await page.getByLabel("Board", { exact: true }).selectOption({ label: "Camp cache" });
  await submitForm(page);
  await page.getByText("Joining. The board appears").waitFor();
  await syncInConsole();
  await findRow(page, "Hose").waitFor();

  await engine.syncWith(dispatcher, [tasks, crew]);
  for (const [device, to] of /** @type {const} */ ([
    [dispatcher, crew],
    [engine, cache],
  ])) {
    await device.commit(
      { op: "move", board: tasks, item: "line", to },
      { op: "add", board: cache, item: "hose", counter: "count", delta: -7 },
    );
  }
  await syncInConsole();
  await tapButton(page, "Conflicts (2)");
  await findRow(page, "lost to a move to").getByText("Cut line on Ridge Road").waitFor();
  await checkLayout(page, "conflicts");
  await tapButton(findRow(page, "Overdrawn: count is -4"), "Show");
  await findRow(page, "Hose").getByText("-4").waitFor();
  await tapButton(page, "Leave");
  await submitForm(page);
  await page.getByRole("button", { name: "Camp cache" }).waitFor({ state: "detached" });
  assert.equal((await engine.request("GET", "/v1/status")).active_board_count, 2);
  assertClean();
});

test("users' text stays text, and 64-bit counts stay exact", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const markup = '<b id="injected">bold</b> & <script>document.title="x"</script>';
  const board = await device.createBoard(markup);
  const add = { op: "add", board, item: markup, counter: markup, delta: -Number.MAX_SAFE_INTEGER };
  const fields = { title: markup, [markup]: "W".repeat(5000) };
  await device.commit({ op: "create", board, item: markup, fields, counters: { [markup]: -2 } }, add);
  const { page, assertClean } = await openConsole(context, device);
  await findRow(page, markup).getByText("-9007199254740993").waitFor();
  await checkLayout(page, "markup");
  await tapButton(findRow(page, markup), "Edit");
  await page.getByRole("heading", { name: `Edit ${markup}` }).waitFor();
  await tapButton(page, "Close");
  await tapButton(page, "Conflicts (1)");
  await findRow(page, `Overdrawn: ${markup}`).waitFor();
  assert.equal(await page.locator("#injected, body script").count(), 0);
  assertClean();
  await assert.rejects(
    page.evaluate(() => Object.assign(document.body, { innerHTML: "<b></b>" })),
    /TrustedHTML/,
  );
});

test("a retry after a lost response draws once, and the console outlasts a restart", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { cache } = await createIncident(device);
  const { page, assertClean } = await openConsole(context, device);
  await tapButton(findRow(page, "Hose"), "Draw");
  await page.route("**/v1/transactions", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await tapButton(page.getByRole("dialog"), "Draw");
  await page.getByRole("dialog").getByText("does not respond").waitFor();
  await device.kill();
  await page.getByText("This page may be out of date.").waitFor();
  await device.start();
  await submitForm(page);
  assert.equal((await device.readItems(cache)).hose.counters.count, 9);
  await page.getByText("This page may be out of date.").waitFor({ state: "hidden" });
  await device.commit({ op: "create", board: cache, item: "pump" });
  await findRow(page, "pump").waitFor();
  assertClean();
});

test("a form refuses other values after a commit with an unknown outcome", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { cache } = await createIncident(device);
  const { page } = await openConsole(context, device);
  await tapButton(findRow(page, "Hose"), "Draw");
  const failure = { status: 500, json: { error: { code: "storage_failed", message: "I/O error" } } };
  await page.route("**/v1/transactions", (route) => route.fetch().then(() => route.fulfill(failure)), { times: 1 });
  const dialog = page.getByRole("dialog");
  await tapButton(dialog, "Draw");
  await dialog.getByText("I/O error").waitFor();
  await dialog.getByLabel("Amount").fill("3");
  await tapButton(dialog, "Draw");
  await dialog.getByText("may have been saved").waitFor();
  assert.equal((await device.readItems(cache)).hose.counters.count, 9);
});

test("pages and searches 600 boards and a board of 20,000 items", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const boards = await Promise.all(Array.from({ length: 600 }, (_, index) => device.createBoard(`Division ${index}`)));
  for (const start of [10_000, 15_000, 20_000, 25_000]) {
    await device.commit(
      ...Array.from({ length: 5000 }, (_, index) => ({
        op: "create",
        board: boards[599],
        item: `task-${start + index}`,
      })),
    );
  }
  const { page, assertClean } = await openConsole(context, device);
  await tapButton(page, "Division 599");
  await tapButton(page, "Next");
  await findRow(page, "task-10025").waitFor();
  assert.equal(await page.locator("#task-list .row").count(), 25);
  await checkLayout(page, "large");
  await page.getByLabel("Find an item").fill("TASK-29999");
  await tapButton(findRow(page, "task-29999"), "Move");
  await page.getByLabel("Search: To board").fill("Division 598");
  await submitForm(page);
  await page.getByLabel("Find a board").fill("598");
  assert.equal(await page.locator("#board-list button").count(), 1);
  await tapButton(page, "Division 598");
  await findRow(page, "task-29999").waitFor();
  assertClean();
});

test("a page of another origin cannot use the API, even with the token", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const server = createServer((_, response) => response.end("another origin")).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  const page = await browser.newPage();
  context.after(() => page.close());
  await page.goto(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}/`);
  const request = { method: "POST", headers: { Authorization: `Bearer ${device.token}` }, body: '{"name":"Foreign"}' };
  const url = `http://${device.api}/v1/boards`;
  await assert.rejects(
    page.evaluate(({ url, request }) => fetch(url, request), { url, request }),
    /Failed to fetch/,
  );
  assert.deepEqual(await device.request("GET", "/v1/boards"), { boards: [] });
});
