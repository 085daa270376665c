// Sign-in, other origins, and users' text.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { browser, checkLayout, findRow, openConsole, tapButton } from "./browser.js";
import { startDevices } from "./fleet.js";

test("sign-in refuses a wrong token, and sign-out removes the right one", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const { page, assertClean } = await openConsole(context, device, "");
  await page.getByLabel("API token").fill("wrong 火");
  await tapButton(page, "Sign in");
  await page.getByText("The node refused this token.").waitFor();
  await checkLayout(page, "sign-in");
  await page.getByLabel("API token").fill(device.token);
  await tapButton(page, "Sign in");
  await page.getByText("Join the boards of another device").waitFor();
  await tapButton(page, "Status");
  await tapButton(page, "Sign out");
  await page.getByLabel("API token").waitFor();
  assert.equal(await page.evaluate(() => localStorage.getItem("ridgesync-token")), null);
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

test("right-to-left text keeps its order, alone and in a sentence", async (context) => {
  const [device] = await startDevices(context, "dispatcher");
  const title = "أغلق الطريق 4N12 الآن!";
  await device.commit({
    op: "create",
    board: await device.createBoard(title),
    item: "road",
    fields: { title, note: title },
  });
  const { page } = await openConsole(context, device);
  /** @param {string} selector */
  const assertRightToLeft = async (selector) => {
    const positions = await page.locator(selector, { hasText: "4N12" }).evaluate((element) =>
      ["أغلق", "4N12", "الآن", "!"].map((word) => {
        const [range, text] = [new Range(), /** @type {Text} */ (element.firstChild)];
        range.setStart(text, text.data.indexOf(word));
        range.setEnd(text, text.data.indexOf(word) + word.length);
        return range.getBoundingClientRect().x;
      }),
    );
    assert.deepEqual(
      positions,
      positions.toSorted((left, right) => right - left),
      selector,
    );
  };
  for (const selector of [".row .title", ".field-list p", "#board-name"]) await assertRightToLeft(selector);
  await tapButton(page, "Edit");
  await assertRightToLeft("dialog h2");
  assert.ok(await page.getByLabel("note").evaluate((element) => element.matches(":dir(rtl)")));
});
