// Restricted boards.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fillForm, openConsole, submitForm, tapButton } from "./browser.js";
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
