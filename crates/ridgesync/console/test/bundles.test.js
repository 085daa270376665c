// Sync through a file.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { attemptForm, checkLayout, createIncident, findRow, openConsole, submitForm, tapButton } from "./browser.js";
import { startDevices } from "./fleet.js";

/** @import {Page} from "playwright-core" */

const PASSPHRASE = { "Passphrase (optional)": "cañon 100%" };

/** Submits the open form, and returns the file that it saves. @param {Page} page @param {Record<string, string>} values */
async function downloadFile(page, values = {}) {
  const [download] = await Promise.all([page.waitForEvent("download"), submitForm(page, values)]);
  const buffer = readFileSync(await download.path());
  return { name: download.suggestedFilename(), mimeType: "application/octet-stream", buffer };
}

/** @param {Page} page @param {Awaited<ReturnType<typeof downloadFile>>} file */
async function chooseFile(page, file) {
  await tapButton(page, "Sync");
  await tapButton(page, "Read a file");
  await page.getByLabel("File", { exact: true }).setInputFiles(file);
}

test("an encrypted file and its reply complete a join without a meeting", async (context) => {
  const [hq, engine] = await startDevices(context, "hq", "engine-12");
  await createIncident(hq);
  const board = (await hq.listBoards()).find(({ name }) => name === "Camp cache")?.id;
  await engine.request("PATCH", "/v1/replica-set", { join: [board] });
  const [camp, office] = await Promise.all([openConsole(context, engine), openConsole(context, hq)]);
  await camp.page.getByRole("heading", { name: "engine-12" }).waitFor();
  await tapButton(camp.page, "Sync");
  await tapButton(camp.page, "Write a file");
  const request = await downloadFile(camp.page, PASSPHRASE);
  assert.equal(request.name, "engine-12.bundle");

  await chooseFile(office.page, request);
  await checkLayout(office.page, "import");
  await attemptForm(office.page, { "Passphrase (optional)": "wrong" });
  await office.page.getByText("the passphrase does not decrypt the bundle").waitFor();
  await submitForm(office.page, PASSPHRASE);
  await tapButton(office.page, "Reply");
  await chooseFile(camp.page, await downloadFile(office.page));
  await submitForm(camp.page, PASSPHRASE);
  await camp.page.getByText("1 updated board").waitFor();
  await findRow(camp.page, "Hose").waitFor();
  camp.assertClean();
});

test("reading a file warns of an attachment that has no room", async (context) => {
  const [hq, engine] = await startDevices(context, "hq", "engine-12");
  await hq.kill();
  await hq.start("--attachment-budget", "1KiB");
  await engine.request("POST", "/v1/blobs", { photo: "x".repeat(5_000) });
  const [camp, office] = await Promise.all([openConsole(context, engine), openConsole(context, hq)]);
  await camp.page.getByRole("heading", { name: "engine-12" }).waitFor();
  await tapButton(camp.page, "Sync");
  await tapButton(camp.page, "Write a file");
  await chooseFile(office.page, await downloadFile(camp.page));
  await submitForm(office.page, {});
  await office.page.locator(".warning", { hasText: "1 attachment not stored" }).waitFor();
});
