// Writes that always end with a known outcome, also if the response is lost or the page is reloaded.

import { generateId, isOutcomeUnknown, RETRY_DELAY_MS, requestJson, sleep } from "./api.js";
import { addNotice, clearNotices } from "./notices.js";

/** @typedef {{outcome: "committed" | "board_created" | "alert_sent" | "cancelled", id?: string}} Outcome */
/** @typedef {{description: string, outcome: Promise<Outcome>}} UnresolvedWrite */
/** @typedef {{method: string, path: string, body: object, description: string}} Write */
/** @typedef {(error: unknown) => Promise<Write>} RetryBuilder Returns the next attempt at a refused write, or throws. */

/** Local storage holds the description of each write, under this prefix and its `request_id`, until it is resolved. */
const KEY_PREFIX = "ridgesync-write-";
/** Setting this key of local storage tells the other tabs of a write whose response was lost. */
const LOST_WRITE_KEY = "ridgesync-lost-write";
/** Setting this key tells the other tabs the description of a write that is saved. */
const SAVED_WRITE_KEY = "ridgesync-saved-write";

/** @type {Map<string, UnresolvedWrite>} By `request_id`. */
const unresolvedWrites = new Map();
/** @type {Set<string>} The `request_id` of each write whose outcome this page has found or is finding. */
const trackedRequestIds = new Set();
/** @type {Map<string, HTMLElement>} The notice of each write that was not saved, by its description. */
const unsavedNotices = new Map();

/** The writes of all tabs that may or may not have been saved. This page resolves those of other pages too. */
export function listUnresolvedWrites() {
  for (const [key, description] of Object.entries(localStorage))
    if (key.startsWith(KEY_PREFIX)) adoptWrite(key.slice(KEY_PREFIX.length), description);
  return [...unresolvedWrites.values()];
}

/**
 * Returns the id in the response once `write` is saved, and throws once it is certain that it never will be.
 * @param {Write} write
 * @param {() => void} onResponseLost Called before the wait for the node, which has no time limit.
 * @param {RetryBuilder} [buildRetry] All attempts share one `request_id`, so they have one outcome in every tab.
 */
export async function sendWrite(write, onResponseLost, buildRetry = (error) => Promise.reject(error)) {
  const [requestId, description] = [generateId(), write.description];
  clearNotices("write");
  /** @param {Write} attempt @returns {Promise<Outcome>} */
  const sendOrResolve = async ({ method, path, body }) => {
    try {
      /** @type {{id: string}} */
      const { id } = await requestJson(method, path, { ...body, request_id: requestId });
      return { outcome: "committed", id };
    } catch (error) {
      if (!isOutcomeUnknown(error)) return sendOrResolve(await buildRetry(error));
      onResponseLost();
      notifyOtherTabs(LOST_WRITE_KEY, JSON.stringify({ requestId, description }));
      return await resolveRequest(requestId, description);
    }
  };
  const { outcome, id } = await trackWrite(requestId, description, () => sendOrResolve(write));
  if (outcome === "cancelled") throw new Error("The node did not respond, and this was not saved. Submit it again.");
  notifyOtherTabs(SAVED_WRITE_KEY, description);
  unsavedNotices.delete(description);
  return String(id);
}

/** @param {string} key @param {string} value */
function notifyOtherTabs(key, value) {
  localStorage.setItem(key, value);
  localStorage.removeItem(key);
}

/** Replaces "Not saved" once another tab has repeated that write, since it invites a second repetition. @param {string} description */
async function showRepeatedWrite(description) {
  await Promise.allSettled([...unresolvedWrites.values()].map(({ outcome }) => outcome));
  if (!unsavedNotices.has(description)) return;
  const text = describeOutcome(description, { outcome: "committed" });
  showOutcome(description, { outcome: "committed" });
  // A form that waits for the same outcomes shows them first.
  await sleep(0);
  dispatchEvent(new CustomEvent("writerepeated", { detail: text }));
}

/** @param {string} description @param {Outcome} outcome */
function showOutcome(description, outcome) {
  const isSaved = outcome.outcome !== "cancelled";
  unsavedNotices.get(description)?.remove();
  unsavedNotices.delete(description);
  const notice = addNotice("write", describeOutcome(description, outcome), isSaved ? "success" : "failure");
  if (!isSaved) unsavedNotices.set(description, notice);
}

/** Resolves the writes that an earlier page left open, and from now on those whose response another tab loses. */
export function resumeUnresolvedWrites() {
  listUnresolvedWrites();
  addEventListener("storage", ({ key, newValue }) => {
    if (key === SAVED_WRITE_KEY && newValue) showRepeatedWrite(newValue);
    if (key !== LOST_WRITE_KEY || !newValue) return;
    const { requestId, description } = JSON.parse(newValue);
    adoptWrite(requestId, description);
    dispatchEvent(new Event("writeunresolved"));
  });
}

/** @param {string} description @param {Outcome} outcome */
export function describeOutcome(description, { outcome }) {
  return `${outcome === "cancelled" ? "Not saved" : "Saved"}: ${description}.`;
}

/** @param {string} requestId @param {string} description */
function adoptWrite(requestId, description) {
  if (!trackedRequestIds.has(requestId))
    trackWrite(requestId, description, () => resolveRequest(requestId, description));
}

/** @param {string} requestId @param {string} description @param {() => Promise<Outcome>} findOutcome */
function trackWrite(requestId, description, findOutcome) {
  localStorage.setItem(KEY_PREFIX + requestId, description);
  const outcome = findOutcome().finally(() => {
    localStorage.removeItem(KEY_PREFIX + requestId);
    unresolvedWrites.delete(requestId);
  });
  trackedRequestIds.add(requestId);
  unresolvedWrites.set(requestId, { description, outcome });
  return outcome;
}

/** Asks until the node answers, and shows the answer. @param {string} requestId @param {string} description */
async function resolveRequest(requestId, description) {
  const notice = addNotice("write", `Finding out whether this was saved: ${description}.`, "warning");
  for (; ; await sleep(RETRY_DELAY_MS)) {
    /** @type {Outcome | null} */
    const outcome = await requestJson("POST", "v1/requests/resolve", { request_id: requestId }).catch(() => null);
    if (!outcome) continue;
    notice.remove();
    showOutcome(description, outcome);
    return outcome;
  }
}
