// Input that repeats a write by accident: double taps, further key presses, and a second tab.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { attemptForm, createIncident, fillForm, findRow, openBoard, submitForm, tapButton } from "./browser.js";
import { startDevices } from "./fleet.js";

/** @param {import("node:test").TestContext} context */
async function openCache(context) {
  const [device] = await startDevices(context, "dispatcher");
  const { cache } = await createIncident(device);
  const readCount = async () => (await device.readItems(cache)).hose.counters.count;
  return { device, cache, readCount, ...(await openBoard(context, device, "Camp cache")) };
}

test("the second tap of a double tap does not submit the form that the first opened", async (context) => {
  const { page, readCount } = await openCache(context);
  await findRow(page, "Hose").waitFor();
  await page.clock.install();
  await page.clock.pauseAt(Date.now() + 3_600_000);
  await tapButton(page, "Draw");
  const box = await page.locator("dialog button.primary").boundingBox();
  assert.ok(box);
  await page.clock.runFor(150);
  await page.touchscreen.tap(box.x + box.width / 2, box.y + box.height / 2);
  await page.clock.resume();
  await submitForm(page, { Amount: "2" });
  assert.equal(await readCount(), 8);
});

test("Enter after a submission does not open the form again", async (context) => {
  const { page, readCount } = await openCache(context);
  await page.getByRole("button", { name: "Draw" }).press("Enter");
  const dialog = await fillForm(page, { Amount: "2" });
  // The key presses come before the page has replaced the row and its button.
  await page.route("**/items?*", (route) => route.abort());
  await page.keyboard.press("Enter");
  await dialog.waitFor({ state: "detached" });
  await page.keyboard.press("Enter");
  assert.equal(await dialog.count(), 0);
  assert.equal(await readCount(), 8);
});

test("a form in a second tab waits for the first tab's write, and both tabs say what became of it", async (context) => {
  const { device, page, readCount } = await openCache(context);
  const secondPage = await page.context().newPage();
  await secondPage.goto(page.url());
  await tapButton(secondPage, "Draw");
  const secondDialog = await fillForm(secondPage, { Amount: "2" });
  await page.route("**/v1/transactions*", async (route) => {
    await route.fetch();
    device.pause();
    await route.abort();
  });
  await tapButton(page, "Draw");
  await attemptForm(page, { Amount: "2" });
  await secondDialog.getByText("An earlier change may have been saved: draw of 2 Hose").waitFor();
  assert.ok(await secondDialog.locator("button.primary").isDisabled());
  device.resume();
  await secondDialog.getByText("Earlier change. Saved: draw of 2 Hose.").waitFor();
  await page.getByText("Saved: draw of 2 Hose.", { exact: true }).waitFor();
  assert.equal(await readCount(), 8);
});

for (const [tabName, outcome, expectedCount] of [
  ["the same tab", "Saved", 108],
  ["a second tab", "Not saved", 110],
]) {
  test(`a form in ${tabName} gives the final outcome of a draw that is sent again`, async (context) => {
    const { device, cache, page, readCount } = await openCache(context);
    const laterPage = tabName === "the same tab" ? page : await page.context().newPage();
    if (laterPage !== page) await laterPage.goto(page.url());
    const events = new EventEmitter();
    await page.route("**/v1/transactions*", (route) => events.emit("route", route), { times: 1 });
    const firstAttempt = once(events, "route");
    await tapButton(page, "Draw");
    const firstDialog = await attemptForm(page, { Amount: "2" });
    const [route] = await firstAttempt;
    await device.commit({ op: "add", board: cache, item: "hose", counter: "count", delta: 100 });
    const response = await route.fetch();
    await firstDialog.getByRole("button", { name: "Close" }).tap();
    await firstDialog.waitFor({ state: "detached" });
    await tapButton(laterPage, "Draw");
    if (laterPage !== page) await laterPage.getByText("Earlier change.").waitFor();
    const secondAttempt = page.waitForResponse(
      (other) => other.url().includes("v1/transactions") && other.url() !== response.url(),
    );
    await route.fulfill({ response });
    await secondAttempt;
    const message = await laterPage.getByText("Earlier change.").textContent();
    assert.deepEqual([message, await readCount()], [`Earlier change. ${outcome}: draw of 2 Hose.`, expectedCount]);
  });
}

test("a page shows the outcome of each write that earlier pages left open", async (context) => {
  const { page } = await openCache(context);
  const descriptions = ["draw of 1 Hose", "draw of 2 Hose"];
  for (const description of descriptions)
    await page.evaluate((text) => localStorage.setItem(`ridgesync-write-${text}`, text), description);
  await page.reload();
  for (const description of descriptions) await page.getByText(`Not saved: ${description}.`).waitFor();
  assert.equal(await page.getByText("Not saved: ").count(), 2);
});

test("the notice of an earlier write goes when the next write is sent", async (context) => {
  const { device, page } = await openCache(context);
  await tapButton(page, "Draw");
  await submitForm(page);
  await page.getByText("Saved: draw of 1 Hose.").waitFor();
  await tapButton(page, "Draw");
  device.pause();
  await (await attemptForm(page)).locator("button.primary:disabled").waitFor();
  assert.equal(await page.locator(".notice.success").count(), 0);
});

/** Stops the timers of `page`, so that only `clock.runFor` passes time. @param {import("playwright-core").Page} page */
async function pauseClock(page) {
  await page.locator("dialog button.primary").tap({ trial: true });
  await page.clock.install();
  await page.clock.pauseAt(Date.now() + 5000);
}

/** @type {Record<string, (page: import("playwright-core").Page) => Promise<void>>} None waits for the form to accept it. */
const SUBMIT_INPUTS = {
  taps: async (page) => {
    const box = await page.locator("dialog button.primary").boundingBox();
    assert.ok(box);
    await page.touchscreen.tap(box.x + box.width / 2, box.y + box.height / 2);
  },
  "Enter presses": (page) => page.locator("dialog button.primary").press("Enter"),
};

for (const [inputName, sendInput] of Object.entries(SUBMIT_INPUTS)) {
  /** Waits for `message`, and checks that inputs 200 ms apart leave it. @param {import("playwright-core").Page} page @param {string} message */
  const assertInputsIgnored = async (page, message) => {
    const alert = page.getByRole("dialog").getByText(message);
    await alert.waitFor();
    for (let inputCount = 1; inputCount <= 4; inputCount += 1) {
      await page.clock.runFor(200);
      await sendInput(page);
      assert.ok(await alert.isVisible(), `input ${inputCount} has confirmed "${message}"`);
    }
    await page.clock.runFor(500);
  };
  /** @param {import("playwright-core").Page} page */
  const confirmMessage = async (page) => {
    await page.clock.resume();
    await sendInput(page);
    await page.getByRole("dialog").waitFor({ state: "detached" });
  };

  test(`repeated ${inputName} in Edit do not overwrite an unseen value`, async (context) => {
    const { device, cache, page } = await openCache(context);
    const readTitle = async () => (await device.readItems(cache)).hose.fields.title;
    await tapButton(page, "Edit");
    await fillForm(page, { title: "Long hose" });
    await device.commit({ op: "set", board: cache, item: "hose", fields: { title: "Burst hose" } });
    await pauseClock(page);
    await sendInput(page);
    await assertInputsIgnored(page, "The item changed while you were editing");
    assert.equal(await readTitle(), "Burst hose");
    await confirmMessage(page);
    assert.equal(await readTitle(), "Long hose");
  });

  test(`repeated ${inputName} in Rename do not overwrite an unseen name`, async (context) => {
    const { device, cache, page } = await openCache(context);
    const readName = async () => (await device.request("GET", `/v1/boards?ids=${cache}`)).boards[0].name;
    await tapButton(page, "Rename or close");
    await fillForm(page, { Name: "North cache" });
    await device.request("PATCH", `/v1/boards/${cache}`, { name: "South cache" });
    await pauseClock(page);
    await sendInput(page);
    await assertInputsIgnored(page, "The board changed while you were editing");
    assert.equal(await readName(), "South cache");
    await confirmMessage(page);
    assert.equal(await readName(), "North cache");
  });

  test(`repeated ${inputName} do not repeat an earlier change whose outcome has just appeared`, async (context) => {
    const { device, page, readCount } = await openCache(context);
    const secondPage = await page.context().newPage();
    await secondPage.goto(page.url());
    await tapButton(page, "Draw");
    await tapButton(secondPage, "Draw");
    await page.locator("dialog button.primary").tap({ trial: true });
    await pauseClock(secondPage);
    await page.route("**/v1/transactions*", async (route) => {
      await route.fetch();
      device.pause();
      await route.abort();
    });
    await sendInput(page);
    await secondPage.getByRole("dialog").getByText("An earlier change may have been saved").waitFor();
    device.resume();
    await assertInputsIgnored(secondPage, "Earlier change. Saved: draw of 1 Hose.");
    assert.equal(await readCount(), 9);
    await confirmMessage(secondPage);
    assert.equal(await readCount(), 8);
  });
}
