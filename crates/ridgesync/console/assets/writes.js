// Writes that always end with a known outcome, also if the response is lost or the page is reloaded.

import { encodeJson, generateId, isOutcomeUnknown, RETRY_DELAY_MS, requestJson, sleep } from "./api.js";
import { addNotice, clearNotices } from "./notices.js";

/** @typedef {{outcome: "committed" | "board_created" | "alert_sent" | "cancelled", id?: string}} Outcome */
/** @typedef {{description: string, fingerprint: string}} WriteSummary Equal fingerprints mean that one repeats the other. */
/** @typedef {WriteSummary & {outcome: Promise<Outcome>}} UnresolvedWrite */
/** @typedef {{method: string, path: string, body: object, description: string, savedOutcome?: Outcome["outcome"]}} Write */
/** @typedef {(error: unknown) => Promise<Write>} RetryBuilder Returns the next attempt at a refused write, or throws. */

/** Local storage holds the description of each write, under this prefix and its `request_id`, until it is resolved. */
const KEY_PREFIX = "ridgesync-write-";
/** The same for its fingerprint. */
const FINGERPRINT_KEY_PREFIX = "ridgesync-fingerprint-";
/** Setting this key of local storage tells the other tabs of a write whose response was lost. */
const LOST_WRITE_KEY = "ridgesync-lost-write";
/** Setting this key tells the other tabs the fingerprint of a write that is saved. */
const SAVED_WRITE_KEY = "ridgesync-saved-write";

/** @type {Map<string, UnresolvedWrite>} By `request_id`. */
const unresolvedWrites = new Map();
/** @type {Set<string>} The `request_id` of each write whose outcome this page has found or is finding. */
const trackedRequestIds = new Set();
/** @type {Map<string, {description: string, notice: HTMLElement}>} The writes that were not saved, by fingerprint. */
const unsavedNotices = new Map();

/** The writes of all tabs that may or may not have been saved. This page resolves those of other pages too. */
export function listUnresolvedWrites() {
  for (const [key, description] of Object.entries(localStorage)) {
    if (!key.startsWith(KEY_PREFIX)) continue;
    const requestId = key.slice(KEY_PREFIX.length);
    const fingerprint = localStorage.getItem(FINGERPRINT_KEY_PREFIX + requestId) ?? requestId;
    adoptWrite(requestId, { description, fingerprint });
  }
  return [...unresolvedWrites.values()];
}

/**
 * Returns the 64-bit FNV-1a hash of what `write` changes. It omits what differs in a repetition: the tags in the query,
 * the preconditions and a new item's id. `crypto.subtle` is missing on plain HTTP origins.
 * @param {Write} write
 */
export function computeFingerprint({ method, path, body }) {
  const { ops } = /** @type {{ops?: import("./api.js").Operation[]}} */ (body);
  const content = ops?.map((operation) => (operation.op === "create" ? { ...operation, item: "" } : operation)) ?? body;
  let hash = 0xcbf29ce484222325n;
  for (const byte of new TextEncoder().encode(encodeJson([method, path.split("?")[0], content])))
    hash = BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n);
  return hash.toString(16);
}

/**
 * Returns the id in the response once `write` is saved, and throws once it is certain that it never will be.
 * @param {Write} write
 * @param {() => void} onResponseLost Called before the wait for the node, which has no time limit.
 * @param {RetryBuilder} [buildRetry] All attempts share one `request_id`, so they have one outcome in every tab.
 */
export async function sendWrite(write, onResponseLost, buildRetry = (error) => Promise.reject(error)) {
  const requestId = generateId();
  const summary = { description: write.description, fingerprint: computeFingerprint(write) };
  clearNotices("write");
  /** @param {Write} attempt @returns {Promise<Outcome>} */
  const sendOrResolve = async ({ method, path, body }) => {
    try {
      /** @type {{id: string, has_other_content?: boolean}} */
      const response = await requestJson(method, path, { ...body, request_id: requestId });
      if (response.has_other_content)
        throw new Error("Nothing was sent, because an earlier alert has this request's id. Submit it again.");
      return { outcome: write.savedOutcome ?? "committed", id: response.id };
    } catch (error) {
      if (!isOutcomeUnknown(error)) return sendOrResolve(await buildRetry(error));
      onResponseLost();
      notifyOtherTabs(LOST_WRITE_KEY, JSON.stringify({ requestId, ...summary }));
      return await resolveRequest(requestId, summary);
    }
  };
  const { outcome, id } = await trackWrite(requestId, summary, () => sendOrResolve(write));
  if (outcome === "cancelled") throw new Error("The node did not respond, and this was not saved. Submit it again.");
  notifyOtherTabs(SAVED_WRITE_KEY, summary.fingerprint);
  clearNotices("write");
  showOutcome(summary, { outcome });
  return String(id);
}

/** @param {string} key @param {string} value */
function notifyOtherTabs(key, value) {
  localStorage.setItem(key, value);
  localStorage.removeItem(key);
}

/** Replaces "Not saved" once another tab has repeated that write, since it invites a second repetition. @param {string} fingerprint */
async function showRepeatedWrite(fingerprint) {
  await Promise.allSettled([...unresolvedWrites.values()].map(({ outcome }) => outcome));
  const description = unsavedNotices.get(fingerprint)?.description;
  if (description === undefined) return;
  showOutcome({ description, fingerprint }, { outcome: "committed" });
  // A form that waits for the same outcomes shows them first.
  await sleep(0);
  dispatchEvent(new CustomEvent("writerepeated", { detail: { description, fingerprint } }));
}

/** A saved alert is no success yet, since it may have reached nobody. @param {WriteSummary} summary @param {Outcome} outcome */
function showOutcome({ description, fingerprint }, outcome) {
  unsavedNotices.get(fingerprint)?.notice.remove();
  unsavedNotices.delete(fingerprint);
  const text = describeOutcome(description, outcome);
  if (outcome.outcome === "cancelled")
    unsavedNotices.set(fingerprint, { description, notice: addNotice("write", text, "failure") });
  else if (outcome.outcome === "alert_sent")
    addNotice("write", `${text} It may have reached nobody yet: check its acknowledgements in Alerts.`, "warning");
  else addNotice("write", text, "success");
}

/** Resolves the writes that an earlier page left open, and from now on those whose response another tab loses. */
export function resumeUnresolvedWrites() {
  listUnresolvedWrites();
  addEventListener("storage", ({ key, newValue }) => {
    if (key === SAVED_WRITE_KEY && newValue) showRepeatedWrite(newValue);
    if (key !== LOST_WRITE_KEY || !newValue) return;
    const { requestId, description, fingerprint = requestId } = JSON.parse(newValue);
    adoptWrite(requestId, { description, fingerprint });
    dispatchEvent(new Event("writeunresolved"));
  });
}

/** @param {string} description @param {Outcome} outcome */
export function describeOutcome(description, { outcome }) {
  return `${outcome === "cancelled" ? "Not saved" : "Saved"}: ${description}.`;
}

/** @param {string} requestId @param {WriteSummary} summary */
function adoptWrite(requestId, summary) {
  if (!trackedRequestIds.has(requestId)) trackWrite(requestId, summary, () => resolveRequest(requestId, summary));
}

/** @param {string} requestId @param {WriteSummary} summary @param {() => Promise<Outcome>} findOutcome */
function trackWrite(requestId, summary, findOutcome) {
  localStorage.setItem(FINGERPRINT_KEY_PREFIX + requestId, summary.fingerprint);
  localStorage.setItem(KEY_PREFIX + requestId, summary.description);
  const outcome = findOutcome().finally(() => {
    localStorage.removeItem(KEY_PREFIX + requestId);
    localStorage.removeItem(FINGERPRINT_KEY_PREFIX + requestId);
    unresolvedWrites.delete(requestId);
  });
  trackedRequestIds.add(requestId);
  unresolvedWrites.set(requestId, { ...summary, outcome });
  return outcome;
}

/** Asks until the node answers, and shows the answer. @param {string} requestId @param {WriteSummary} summary */
async function resolveRequest(requestId, summary) {
  const notice = addNotice("write", `Finding out whether this was saved: ${summary.description}.`, "warning");
  for (; ; await sleep(RETRY_DELAY_MS)) {
    /** @type {Outcome | null} */
    const outcome = await requestJson("POST", "v1/requests/resolve", { request_id: requestId }).catch(() => null);
    if (!outcome) continue;
    notice.remove();
    showOutcome(summary, outcome);
    return outcome;
  }
}
