// What a tab says after another tab has saved or signed in.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  attemptForm,
  createBoard,
  createItem,
  fillForm,
  findRow,
  openConsole,
  openTab,
  submitForm,
  tapButton,
} from "./browser.js";
import { startDevices } from "./fleet.js";

/** @import {Page} from "playwright-core" */

/** @param {import("node:test").TestContext} context @param {"task" | "supply"} kind @param {Record<string, string>} values */
async function openItem(context, kind, values) {
  const [device] = await startDevices(context, "dispatcher");
  const { page } = await openConsole(context, device);
  await createBoard(page, "Camp");
  await createItem(page, kind, values);
  return { device, page };
}

/** Submits the open form while its request gets lost. @param {Page} page @param {Record<string, string>} values */
async function loseSubmission(page, values) {
  await page.route("**/v1/transactions*", (route) => route.abort(), { times: 1 });
  const dialog = await attemptForm(page, values);
  await dialog.getByText("Submit it again.").waitFor();
  return dialog;
}

test("a lost edit stays unsaved until another tab saves the same values", async (context) => {
  const { device, page } = await openItem(context, "task", { Title: "Scout", status: "open", note: "none" });
  await tapButton(page, "Edit");
  await fillForm(page, { status: "done" });
  await device.kill();
  await (await attemptForm(page)).getByText("may have been saved").waitFor();
  // The page is gone while the node starts, so only the reloaded one can resolve the write.
  const url = page.url();
  await page.goto("about:blank");
  await device.start();
  await page.goto(url);
  await page.getByText("Not saved: edit of Scout.").waitFor();

  const otherPage = await openTab(page);
  const savedWrite = await page.evaluateHandle(() => ({
    done: new Promise((resolve) =>
      addEventListener("storage", ({ key }) => key === "ridgesync-saved-write" && setTimeout(resolve)),
    ),
  }));
  await tapButton(otherPage, "Edit");
  await submitForm(otherPage, { note: "steep" });
  await savedWrite.evaluate(({ done }) => done);
  assert.deepEqual(await page.locator("#write-notice p").allTextContents(), ["Not saved: edit of Scout."]);

  await tapButton(findRow(otherPage, "note: steep"), "Edit");
  await submitForm(otherPage, { status: "done" });
  await page.getByText("Saved: edit of Scout.", { exact: true }).waitFor();
  assert.equal(await page.getByText("Not saved").count(), 0);
});

for (const [button, values, description] of /** @type {const} */ ([
  ["Draw", { Amount: "3" }, "draw of 3 Hose"],
  ["New task", { Title: "Scout" }, "new task Scout"],
]))
  test(`${button} stops asking for a repetition that another tab has saved`, async (context) => {
    const { page } = await openItem(context, "supply", { Title: "Hose", Count: "10" });
    await tapButton(page, button);
    const dialog = await loseSubmission(page, values);
    const otherPage = await openTab(page);
    await tapButton(otherPage, button);
    await submitForm(otherPage, values);
    await dialog.getByText(`Earlier change. Saved: ${description}.`).waitFor();
    assert.equal(await page.getByText("Submit it again").count(), 0);
  });

test("an open form has an outcome after another tab has signed out and in", async (context) => {
  const { device, page } = await openItem(context, "task", { Title: "Scout", status: "open" });
  await tapButton(page, "Edit");
  await fillForm(page, { status: "done" });
  const otherPage = await openTab(page);
  await tapButton(otherPage, "Status");
  await tapButton(otherPage, "Sign out");
  await page.getByText("The node refused this token.").waitFor();
  await otherPage.getByLabel("API token").fill(device.token);
  await tapButton(otherPage, "Sign in");
  await findRow(otherPage, "Scout").waitFor();
  await submitForm(page);
  await page.getByText("Saved: edit of Scout.").waitFor();
  await findRow(page, "status: done").waitFor();
  await page.getByLabel("API token").waitFor({ state: "hidden" });
});
