// Whether an alert has reached an archive, and whether its reader can see and acknowledge it.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  attemptForm,
  checkLayout,
  createBoard,
  fillForm,
  findRow,
  openConsole,
  startSync,
  submitForm,
  tapButton,
} from "./browser.js";
import { startDevices } from "./fleet.js";

/** @import {Page} from "playwright-core" */

/** @param {Page} page @param {string} text */
async function fillAlertForm(page, text) {
  await page.locator("#alerts-tab").tap();
  await tapButton(page, "Send an alert");
  await (await fillForm(page, { Message: text })).getByLabel("Crew").check();
}

/** @param {Page} page @param {string} text */
async function sendAlert(page, text) {
  await fillAlertForm(page, text);
  await submitForm(page);
}

/** Stops `performance.now`, which times the banner, and returns the function that advances it. @param {Page} page */
async function freezeBannerClock(page) {
  const clock = await page.evaluateHandle(() => {
    const state = { nowMs: performance.now() };
    performance.now = () => state.nowMs;
    return state;
  });
  return (/** @type {number} */ durationMs) =>
    clock.evaluate((state, stepMs) => {
      state.nowMs += stepMs;
    }, durationMs);
}

/** Opens the consoles of a sender and a reader, which share the board "Crew". @param {import("node:test").TestContext} context @param {string[]} otherNames */
async function openCrew(context, ...otherNames) {
  const [sender, reader, ...others] = await startDevices(context, "sender", "reader", ...otherNames);
  const { page: senderPage } = await openConsole(context, sender);
  const board = await createBoard(senderPage, "Crew");
  for (const device of [reader, ...others]) await device.syncWith(sender, [board]);
  const { page, assertClean } = await openConsole(context, reader);
  await page.locator("#board-content").waitFor();
  const advanceClock = await freezeBannerClock(page);
  /** @param {string} text */
  const acknowledgeAlert = async (text) => {
    const row = page.locator("#alert-banner .row", { hasText: text });
    await row.waitFor();
    await advanceClock(1000);
    await tapButton(row, "Acknowledge");
    await row.waitFor({ state: "detached" });
  };
  return { sender, reader, others, board, senderPage, page, assertClean, advanceClock, acknowledgeAlert };
}

/** Waits until the banner's first alert starts with `text`, and returns whether that start is in view. @param {Page} page @param {string} text */
async function isFirstAlertInView(page, text) {
  const title = page.locator("#alert-banner .row:first-child .title", { hasText: text });
  return title.evaluate((element) => {
    const { left, top } = element.getBoundingClientRect();
    return document.elementFromPoint(left + 5, top + 5) === element;
  });
}

test("an alert and its acknowledgement are warnings until an archive has them", async (context) => {
  const { sender, reader, others, senderPage, page, assertClean, acknowledgeAlert } = await openCrew(context, "hq");
  await sendAlert(senderPage, "Wind shift");
  await senderPage.locator("#write-notice .warning").getByText("Saved: alert Wind shift.").waitFor();
  await senderPage.locator("#delivery-state.warning").getByText("1 alert not yet on an archive").waitFor();
  await startSync(senderPage, reader.listen);
  await senderPage.locator("#sync-notice .warning").getByText("1 alert not yet on an archive").waitFor();

  await acknowledgeAlert("Wind shift");
  await page.locator("#delivery-state.warning").getByText("1 acknowledgement not yet on an archive").waitFor();
  await checkLayout(page, "unarchived-acknowledgement");
  await reader.syncWith(sender);
  await tapButton(page, "Alerts");
  for (const tab of [senderPage, page])
    for (const text of ["Acknowledged by 1: reader", "No archive is known to have it."])
      await findRow(tab, "Wind shift").getByText(text).waitFor();

  for (const device of [sender, reader]) await device.syncWith(others[0]);
  for (const tab of [senderPage, page]) {
    await tab.locator("#delivery-state.success").waitFor();
    await tab.getByText("No archive is known to have it.").waitFor({ state: "detached" });
  }
  sender.revokeDevice("reader");
  await senderPage.getByText("Acknowledged by 1 revoked device: reader.").waitFor();
  assert.equal(await senderPage.getByText(/Acknowledged by 1:|No acknowledgement has/).count(), 0);
  assertClean();
});

test("the header warns while the device holds another's alert that no archive has", async (context) => {
  const { sender, reader, others, board, page, assertClean } = await openCrew(context, "hq");
  await reader.syncWith(others[0]);
  await page.locator("#delivery-state.success").waitFor();
  await sender.request("POST", "/v1/alerts", { boards: [board], text: "MAYDAY" });
  await reader.syncWith(sender);
  await page.locator("#delivery-state.warning").getByText("Holds 1 alert for an archive").waitFor();
  await reader.syncWith(others[0]);
  await page.locator("#delivery-state.success").waitFor();
  assertClean();
});

test("an alert that the node did not send is not reported as saved", async (context) => {
  const { sender, board, senderPage: page } = await openCrew(context);
  await fillAlertForm(page, "Wind shift");
  const useRequestId = async (/** @type {import("playwright-core").Route} */ route) => {
    await sender.request("POST", "/v1/alerts", { ...route.request().postDataJSON(), boards: [board], text: "Other" });
    await route.fallback();
  };
  await page.route("**/v1/alerts", useRequestId, { times: 1 });
  await (await attemptForm(page)).getByText("Nothing was sent").waitFor();
  assert.equal(await page.getByText("Saved:").count(), 0);
  await submitForm(page);
  await findRow(page, "Wind shift").waitFor();
});

test("a tap just after the first alert has appeared does not acknowledge it", async (context) => {
  const { sender, reader, senderPage, page, advanceClock, acknowledgeAlert } = await openCrew(context);
  await sendAlert(senderPage, "Wind shift");
  await reader.syncWith(sender);
  await page.locator("#alert-banner .row").waitFor();
  await advanceClock(160);
  let requestCount = 0;
  page.on("request", (request) => {
    if (request.url().endsWith("/ack")) requestCount += 1;
  });
  const click = await page.evaluateHandle(() => ({
    done: new Promise((resolve) => addEventListener("click", () => resolve(null))),
  }));
  await tapButton(page, "Acknowledge");
  await click.evaluate(({ done }) => done);
  assert.equal((await reader.request("GET", "/v1/alerts?unacknowledged=true")).total_count, 1);
  await acknowledgeAlert("Wind shift");
  assert.equal(requestCount, 1);
});

test("a new alert is in view although the banner was scrolled", async (context) => {
  const { sender, reader, senderPage, page } = await openCrew(context);
  await page.setViewportSize({ width: 1024, height: 600 });
  await sendAlert(senderPage, Array.from({ length: 11 }, (_, index) => `Line ${index}`).join("\n"));
  await reader.syncWith(sender);
  await page.getByText("Line 10").waitFor();
  const scrollTop = await page.locator("#alert-banner").evaluate((banner) => {
    banner.scrollTop = banner.scrollHeight;
    return banner.scrollTop;
  });
  assert.ok(scrollTop > 0);
  await sendAlert(senderPage, "Evacuate");
  await reader.syncWith(sender);
  assert.ok(await isFirstAlertInView(page, "Evacuate"));
});

for (const laterCount of [3, 60])
  test(`an alert that arrives after ${laterCount} later ones is shown first, and marked`, async (context) => {
    const { sender, reader, others, board, senderPage, page, acknowledgeAlert } = await openCrew(context, "other");
    await page.setViewportSize({ width: 1024, height: 600 });
    await sendAlert(senderPage, "Evacuate");
    await others[0].request("PUT", "/v1/clock", { offset_s: 10 });
    for (let index = 1; index <= laterCount; index += 1)
      await others[0].request("POST", "/v1/alerts", { boards: [board], text: `Order ${index}` });
    await reader.syncWith(others[0]);
    await page.getByRole("button", { name: `Alerts (${laterCount})` }).waitFor();
    await reader.syncWith(sender);
    assert.ok(await isFirstAlertInView(page, "Evacuate"));
    await findRow(page, "Evacuate").getByText("Arrived late").waitFor();
    const latestTexts = [0, 1, 2].map((offset) => `Order ${laterCount - offset}`);
    assert.deepEqual(await page.locator("#alert-banner .title").allTextContents(), ["Evacuate", ...latestTexts]);
    await acknowledgeAlert("Evacuate");
    assert.deepEqual(await page.locator("#alert-banner .title").allTextContents(), latestTexts);
  });

test("Acknowledge looks disabled while a form is open, and Leave names each alert that it removes", async (context) => {
  const { sender, reader, senderPage, page, assertClean } = await openCrew(context);
  await sendAlert(senderPage, "Wind shift");
  await reader.syncWith(sender);
  const readStyle = () =>
    page.locator("#alert-banner button").evaluate((button) => {
      return [getComputedStyle(button).borderTopStyle, getComputedStyle(button, "::after").content];
    });
  assert.deepEqual(await readStyle(), ["solid", "none"]);
  await tapButton(page, "Leave");
  await page.getByText("This board has 1 unacknowledged alert.").waitFor();
  assert.deepEqual(await readStyle(), ["dashed", '"Close the form first"']);

  await sendAlert(senderPage, "Evacuate");
  await reader.syncWith(sender);
  await page.getByText("Alerts (2)").waitFor();
  await (await attemptForm(page)).getByText("An alert has arrived for this board.").waitFor();
  await page.getByText("This board has 2 unacknowledged alerts.").waitFor();
  assert.equal((await reader.listBoards())[0].state, "active");
  await checkLayout(page, "leave-with-alerts");
  await submitForm(page);
  await page.locator("#alert-banner .row").first().waitFor({ state: "detached" });
  assertClean();
});
