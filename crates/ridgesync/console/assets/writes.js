// Writes that always end with a known outcome, also if the response is lost or the page is reloaded.

import { generateId, isOutcomeUnknown, RETRY_DELAY_MS, requestJson, sleep } from "./api.js";
import { showNotice } from "./notices.js";

/** @typedef {{outcome: "committed" | "board_created" | "cancelled", id?: string}} Outcome */
/** @typedef {{description: string, outcome: Promise<Outcome>}} UnresolvedWrite */
/** @typedef {{method: string, path: string, body: object, description: string}} Write */

/** Local storage holds the description of each write, under this prefix and its `request_id`, until it is resolved. */
const KEY_PREFIX = "ridgesync-write-";

/** @type {Set<UnresolvedWrite>} */
const unresolvedWrites = new Set();

/** The writes of this page that may or may not have been saved. */
export function listUnresolvedWrites() {
  return [...unresolvedWrites];
}

/**
 * Returns the id in the response once `write` is saved, and throws once it is certain that it never will be.
 * @param {Write} write
 * @param {() => void} onResponseLost Called before the wait for the node, which has no time limit.
 */
export async function sendWrite({ method, path, body, description }, onResponseLost) {
  const requestId = generateId();
  const sendOrResolve = async () => {
    try {
      /** @type {{id: string}} */
      const { id } = await requestJson(method, path, { ...body, request_id: requestId });
      return /** @type {Outcome} */ ({ outcome: "committed", id });
    } catch (error) {
      if (!isOutcomeUnknown(error)) throw error;
      onResponseLost();
      return await resolveRequest(requestId, description);
    }
  };
  const { outcome, id } = await trackWrite(requestId, description, sendOrResolve);
  if (outcome === "cancelled") throw new Error("The node did not respond, and this was not saved. Submit it again.");
  return String(id);
}

/** Resolves the writes that an earlier page left open. */
export function resumeUnresolvedWrites() {
  for (const [key, description] of Object.entries(localStorage)) {
    const requestId = key.slice(KEY_PREFIX.length);
    if (key.startsWith(KEY_PREFIX)) trackWrite(requestId, description, () => resolveRequest(requestId, description));
  }
}

/** @param {string} description @param {Outcome} outcome */
export function describeOutcome(description, { outcome }) {
  return `${outcome === "cancelled" ? "Not saved" : "Saved"}: ${description}.`;
}

/** @param {string} requestId @param {string} description @param {() => Promise<Outcome>} findOutcome */
function trackWrite(requestId, description, findOutcome) {
  localStorage.setItem(KEY_PREFIX + requestId, description);
  const outcome = findOutcome().finally(() => {
    localStorage.removeItem(KEY_PREFIX + requestId);
    unresolvedWrites.delete(write);
  });
  const write = { description, outcome };
  unresolvedWrites.add(write);
  return outcome;
}

/** Asks until the node answers, and shows the answer. @param {string} requestId @param {string} description */
async function resolveRequest(requestId, description) {
  showNotice("write", `Finding out whether this was saved: ${description}.`, "warning");
  for (; ; await sleep(RETRY_DELAY_MS)) {
    /** @type {Outcome | null} */
    const outcome = await requestJson("POST", "v1/requests/resolve", { request_id: requestId }).catch(() => null);
    if (!outcome) continue;
    showNotice("write", describeOutcome(description, outcome), outcome.outcome === "cancelled" ? "failure" : "success");
    return outcome;
  }
}
