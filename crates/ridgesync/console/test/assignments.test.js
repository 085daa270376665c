// The form of a board's assignment.

import assert from "node:assert/strict";
import { test } from "node:test";
import { checkLayout, openBoard, submitForm, tapButton } from "./browser.js";
import { startDevices } from "./fleet.js";

test("dispatch changes an assignment, and a tablet that follows it gets its boards", async (context) => {
  const [hq, tablet] = await startDevices(context, "hq", "tablet");
  const [crew, first] = await Promise.all(["Crew 12", "Division A", "Division B"].map((name) => hq.createBoard(name)));
  await hq.request("PATCH", `/v1/boards/${crew}/assignment`, { add: [first] });
  await tablet.syncWith(hq, [crew]);
  const follower = await openBoard(context, tablet, "Crew 12");
  await tapButton(follower.page, "Assignment");
  await follower.page.getByLabel("This tablet follows it").check();
  await submitForm(follower.page);
  await follower.page.locator("#board-list button", { hasText: "Division A" }).waitFor();

  const { page, assertClean } = await openBoard(context, hq, "Crew 12");
  await tapButton(page, "Assignment");
  await page.getByLabel("Division A").uncheck();
  await page.getByLabel("Division B").check();
  assert.equal(await page.getByLabel("This tablet follows it").isVisible(), false);
  await checkLayout(page, "assignment");
  await submitForm(page);
  await tablet.syncWith(hq);
  await follower.page.locator("#board-list button", { hasText: "Division B" }).waitFor();
  await follower.page.locator("#board-list button", { hasText: "Division A" }).waitFor({ state: "detached" });
  assertClean();
  follower.assertClean();
});

test("the form never lists an assigned board as unchecked", async (context) => {
  const [hq] = await startDevices(context, "hq");
  const [crew, assigned] = await Promise.all(["Crew 12", "Division A"].map((name) => hq.createBoard(name)));
  await hq.request("PATCH", `/v1/boards/${crew}/assignment`, { add: [assigned] });
  const { page, assertClean } = await openBoard(context, hq, "Crew 12");
  const checkedStates = await page.evaluateHandle(() => {
    /** @type {Set<boolean | undefined>} */
    const states = new Set();
    new MutationObserver(() => {
      for (const label of document.querySelectorAll("dialog label"))
        if (label.textContent.includes("Division A")) states.add(label.querySelector("input")?.checked);
    }).observe(document.body, { childList: true, subtree: true });
    return states;
  });
  // The assignment arrives after the result of any search that the form starts with.
  await page.route("**/v1/assignments?*", (route) => setTimeout(() => route.continue(), 500));
  await tapButton(page, "Assignment");
  await page.getByRole("checkbox", { name: "Division A", checked: true }).waitFor();
  assert.deepEqual(await checkedStates.evaluate((states) => [...states]), [true]);
  assertClean();
});
