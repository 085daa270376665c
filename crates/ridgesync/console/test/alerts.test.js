// Sending, showing and acknowledging alerts.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  attemptForm,
  checkLayout,
  createIncident,
  fillForm,
  findRow,
  openConsole,
  submitForm,
  tapButton,
} from "./browser.js";
import { startDevices } from "./fleet.js";

const MARKUP = '<img src=x onerror="throw 1"> Evacuate <b>now</b>';

/** Taps "Acknowledge" until the banner lacks `text`, since a tap is ignored just after alerts have moved. @param {import("playwright-core").Page} page @param {string} text */
async function acknowledgeAlert(page, text) {
  const row = page.locator("#alert-banner .row", { hasText: text });
  while (await row.count()) {
    await row
      .getByRole("button")
      .tap({ timeout: 1000 })
      .catch(() => {});
    await page.waitForTimeout(200);
  }
}

test("an alert stays in every view until it is acknowledged, and its sender sees by whom", async (context) => {
  const [dispatcher, engine] = await startDevices(context, "dispatcher", "engine-12");
  const { crew } = await createIncident(dispatcher);
  await engine.syncWith(dispatcher, [crew]);
  const [sender, receiver] = [await openConsole(context, dispatcher), await openConsole(context, engine)];
  await tapButton(sender.page, "Alerts");
  await sender.page.getByText("No alerts.").waitFor();
  await tapButton(sender.page, "Send an alert");
  await (await attemptForm(sender.page, { Message: "é".repeat(513) })).getByText("has 1026 bytes").waitFor();
  await (await attemptForm(sender.page, { Message: MARKUP })).getByText("Choose at least one board.").waitFor();
  await sender.page.getByRole("dialog").getByLabel("Engine 12").check();
  await checkLayout(sender.page, "alert-form");
  await submitForm(sender.page);
  await findRow(sender.page, MARKUP).getByText("No acknowledgement has arrived.").waitFor();
  assert.equal(await sender.page.locator("#alert-banner .row").count(), 0);

  await engine.syncWith(dispatcher);
  const banner = receiver.page.locator("#alert-banner");
  await banner.getByText("From dispatcher to Engine 12, ").waitFor();
  await tapButton(receiver.page, "Status");
  await checkLayout(receiver.page, "alert-banner");
  await receiver.page.reload();
  assert.equal(await banner.locator(".title").textContent(), MARKUP);
  assert.equal(await receiver.page.locator("img, b").count(), 0);
  await acknowledgeAlert(receiver.page, MARKUP);
  await engine.syncWith(dispatcher);
  await findRow(sender.page, MARKUP).getByText("Acknowledged by 1: engine-12").waitFor();
  await checkLayout(sender.page, "alerts");
  sender.assertClean();
  receiver.assertClean();
});

test("the banner shows the latest alerts first, and the earlier ones as those are acknowledged", async (context) => {
  const [archive, engine] = await startDevices(context, "hq", "engine-12");
  const { crew } = await createIncident(archive);
  for (const index of [1, 2, 3, 4, 5])
    await archive.request("POST", "/v1/alerts", { boards: [crew], text: `Order ${index} ${"x".repeat(1000)}` });
  await engine.syncWith(archive, [crew]);
  engine.revokeDevice("hq");
  const { page, assertClean } = await openConsole(context, engine);
  await page.getByText("2 earlier alerts to acknowledge.").waitFor();
  await page.getByText("From hq (revoked: check this alert)").first().waitFor();
  await checkLayout(page, "many-alerts");
  await tapButton(page, "Sync");
  const [banner, form] = await Promise.all([
    page.locator("#alert-banner").boundingBox(),
    page.getByRole("dialog").boundingBox(),
  ]);
  assert.ok(banner && form && form.y >= banner.y + banner.height, "a form covers the banner");
  await tapButton(page, "Close");
  await acknowledgeAlert(page, "Order 5");
  await page.getByRole("button", { name: "Alerts (4)" }).waitFor();
  const texts = await page.locator("#alert-banner .title").allTextContents();
  assert.deepEqual(
    texts.map((text) => text.slice(0, 7)),
    ["Order 4", "Order 3", "Order 2"],
  );
  assertClean();
});

test("an alert whose response is lost is sent once, and reported as saved", async (context) => {
  const [dispatcher] = await startDevices(context, "dispatcher");
  await createIncident(dispatcher);
  const { page, assertClean } = await openConsole(context, dispatcher);
  await tapButton(page, "Alerts");
  await tapButton(page, "Send an alert");
  await (await fillForm(page, { Message: "Wind shift" })).getByLabel("Division A").check();
  await page.route("**/v1/alerts", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await submitForm(page);
  await page.getByText("Saved: alert Wind shift.").waitFor();
  assert.equal((await dispatcher.request("GET", "/v1/alerts")).total_count, 1);
  assertClean();
});
