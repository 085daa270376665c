// The client of the node's HTTP API. The token travels only in the Authorization header.

/** @typedef {{blob: string, size: number, name?: string}} BlobReference */
/** @typedef {string | number | bigint | boolean | BlobReference} Value */
/** @typedef {Record<string, Value>} Fields */
/** @typedef {"task" | "supply"} ItemKind */
/**
 * @typedef {object} Board
 * @property {string} id
 * @property {string | null} name
 * @property {"active" | "joining" | "absent"} state
 * @property {boolean} closed
 * @property {string} [access_group]
 * @property {boolean} [is_forbidden]
 * @property {number | null} current_as_of_s
 */
/** @typedef {{identity: string, version: string}} ItemTags */
/** @typedef {{id: string, fields: Fields, counters: Record<string, number | bigint>, tags: ItemTags}} Item */
/** @typedef {Item & {board: string, missing_fields: string[]}} ItemLocation */
/** @typedef {{fields: Fields, counters?: Item["counters"], missing_fields: string[], waiting_for: string[], tags: ItemTags}} PendingTask */
/** @typedef {{items: Item[], next: string | null, total_count: number, pending?: Record<string, PendingTask>}} ItemPage */
/** @typedef {{name: string, is_counter: boolean, item_count: number, values: Value[]}} FieldSummary */
/**
 * @typedef {object} Operation
 * @property {"create" | "set" | "add" | "move" | "delete"} op
 * @property {string} board
 * @property {string} item
 * @property {Record<string, Value | null>} [fields]
 * @property {Record<string, number | bigint>} [counters]
 * @property {string} [counter]
 * @property {number | bigint} [delta]
 * @property {string} [to]
 */

const TOKEN_KEY = "ridgesync-token";
/** Local storage holds the id of the one tab that has streams, since a browser has six connections to the node for all tabs. */
const STREAM_OWNER_KEY = "ridgesync-stream-owner";
const TAB_ID = generateId();
const REQUEST_TIMEOUT_MS = 10_000;
export const RETRY_DELAY_MS = 1000;
/** After these errors, a write may or may not have taken effect. */
const UNKNOWN_OUTCOME_CODES = ["unreachable", "shutting_down", "storage_failed", "outcome_unknown", "internal"];

export class ApiError extends Error {
  /** @param {string} code @param {string} message */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/** @param {unknown} error @param {string[]} codes */
export function hasErrorCode(error, ...codes) {
  return error instanceof ApiError && codes.includes(error.code);
}

/** @param {unknown} error */
export function isOutcomeUnknown(error) {
  return hasErrorCode(error, ...UNKNOWN_OUTCOME_CODES);
}

export function getToken() {
  return localStorage.getItem(TOKEN_KEY);
}

/** @param {string | null} token `null` signs out. */
export function setToken(token) {
  if (token === null) localStorage.removeItem(TOKEN_KEY);
  else localStorage.setItem(TOKEN_KEY, token);
}

/**
 * Returns hexadecimal digits: the time in seconds, so that new items sort last, and 64 random bits.
 * `crypto.randomUUID` is missing on plain HTTP origins.
 */
export function generateId() {
  const parts = [Math.floor(Date.now() / 1000), ...crypto.getRandomValues(new Uint32Array(2))];
  return parts.map((part) => part.toString(16).padStart(8, "0")).join("");
}

/** @param {number} durationMs */
export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/**
 * Fails only with an `ApiError`. Its code is `unreachable` unless a whole response of the node arrived.
 * @template Result
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @param {AbortSignal} signal Replaces the default timeout.
 * @returns {Promise<Result>}
 */
export async function requestJson(method, path, body, signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS)) {
  let failure;
  try {
    const response = await sendRequest(method, path, body, signal);
    const result = parseJson(await response.text());
    if (response.ok) return result;
    failure = new ApiError(result.error.code, result.error.message);
  } catch {
    failure = createUnreachableError();
  }
  throw failure;
}

/**
 * Like `requestJson`, for bodies of any length and without a timeout.
 * @param {string} method @param {string} path @param {Blob} [body] @param {Record<string, string>} headers
 */
export async function exchangeFile(method, path, body, headers = {}, /** @type {AbortSignal | null} */ signal = null) {
  let failure;
  try {
    const response = await fetch(path, { method, headers: { ...createHeaders(), ...headers }, body, signal });
    if (response.ok) return await response.blob();
    const { error } = await response.json();
    failure = new ApiError(error.code, error.message);
  } catch {
    failure = createUnreachableError();
  }
  throw failure;
}

/**
 * Omits the parameters whose value is `undefined`.
 * @template Result
 * @param {string} path
 * @param {Record<string, string | number | boolean | undefined>} query
 * @returns {Promise<Result>}
 */
export function getJson(path, query = {}) {
  const parameters = Object.entries(query).filter(([, value]) => value !== undefined);
  return requestJson("GET", `${path}?${new URLSearchParams(parameters.map(([name, value]) => [name, String(value)]))}`);
}

/** @param {string} board @param {ItemKind} [kind] @returns {Promise<FieldSummary[]>} */
export async function listFields(board, kind) {
  return /** @type {{fields: FieldSummary[]}} */ (await getJson(`v1/boards/${board}/fields`, { kind })).fields;
}

/**
 * Returns a page in which each item and pending task has its tags.
 * @param {string} board @param {Record<string, string | number | boolean | undefined>} query @returns {Promise<ItemPage>}
 */
export async function listItems(board, query) {
  /** @type {ItemPage & {tags: Record<string, ItemTags>}} */
  const page = await getJson(`v1/boards/${board}/items`, { ...query, include_tags: true, skip_generated_ids: true });
  for (const item of page.items) item.tags = page.tags[item.id];
  for (const [id, task] of Object.entries(page.pending ?? {})) task.tags = page.tags[id];
  return page;
}

/**
 * Returns the present state of `item`, which `board` has shown, or `null` if no board on this device has it.
 * @param {string} board @param {Item} item @returns {Promise<ItemLocation | null>}
 */
export function locateItem(board, { id, tags }) {
  return getJson(`v1/boards/${board}/item/location`, { id, identity: tags.identity }).catch((error) => {
    if (hasErrorCode(error, "item_not_found")) return null;
    throw error;
  });
}

/** Whether a write failed because an item is not what the form showed. @param {unknown} error */
export function isStaleWrite(error) {
  return hasErrorCode(error, "precondition_failed", "item_not_found");
}

/** Like `JSON.stringify`, and writes a `bigint` exactly. @param {unknown} value */
export function encodeJson(value) {
  const { rawJSON } = /** @type {JSON & {rawJSON: (text: string) => unknown}} */ (JSON);
  return JSON.stringify(value, (_key, part) => {
    // `JSON.stringify` pads such a double with zeros, which gives another integer.
    if (Number.isInteger(part) && !Number.isSafeInteger(part)) return rawJSON(part.toExponential());
    return typeof part === "bigint" ? rawJSON(String(part)) : part;
  });
}

export function isStreamOwner() {
  return !document.hidden && localStorage.getItem(STREAM_OWNER_KEY) === TAB_ID;
}

/**
 * Takes the streams when this tab opens, appears or gets the focus, and when their owner releases them.
 * @param {() => void} onUpdate Called whenever the result of `isStreamOwner` may have changed.
 */
function trackStreamOwner(onUpdate) {
  const release = () => localStorage.getItem(STREAM_OWNER_KEY) === TAB_ID && localStorage.removeItem(STREAM_OWNER_KEY);
  const update = () => {
    if (document.hidden) release();
    else localStorage.setItem(STREAM_OWNER_KEY, TAB_ID);
    onUpdate();
  };
  document.addEventListener("visibilitychange", update);
  addEventListener("focus", update);
  addEventListener("pagehide", release);
  addEventListener("storage", ({ key }) => {
    if (key !== STREAM_OWNER_KEY) return;
    if (localStorage.getItem(STREAM_OWNER_KEY) === null) update();
    else onUpdate();
  });
  update();
}

/**
 * Calls `onChange` when change events arrive, and after each connection, when some may have been missed. The
 * console then reads again, so it ignores the events' content. `EventSource` cannot send the token in a header.
 * The owner of the streams notifies the other tabs. `onChange` is also called when the owner changes.
 * @param {() => void} onChange
 */
export async function followChanges(onChange) {
  let controller = new AbortController();
  const channel = new BroadcastChannel("ridgesync-changes");
  channel.onmessage = () => document.hidden || onChange();
  trackStreamOwner(() => {
    if (!isStreamOwner()) controller.abort();
    onChange();
  });
  for (; ; await sleep(RETRY_DELAY_MS)) {
    if (!isStreamOwner()) continue;
    controller = new AbortController();
    try {
      const reader = (await sendRequest("GET", "v1/changes", undefined, controller.signal)).body?.getReader();
      do {
        onChange();
        channel.postMessage(null);
      } while (reader && !(await reader.read()).done);
    } catch {
      // The periodic refresh reports that the node is unreachable.
    }
  }
}

/**
 * Calls `onEvent` with each event of the live `query`, until `signal` aborts. After a failure it calls `onError` and
 * connects again, and the next event is a whole result.
 * @template Event
 * @param {object} query @param {AbortSignal} signal @param {(event: Event) => void} onEvent @param {(error: ApiError) => void} onError
 */
export async function followQuery(query, signal, onEvent, onError) {
  for (; !signal.aborted; await sleep(RETRY_DELAY_MS)) {
    let failure = createUnreachableError();
    try {
      const response = await sendRequest("POST", "v1/query", { ...query, follow: true }, signal);
      for await (const data of response.ok ? readEventData(response) : [await response.text()]) {
        const message = parseJson(data);
        if (message.error) failure = new ApiError(message.error.code, message.error.message);
        else if (!signal.aborted) onEvent(message);
      }
    } catch {
      // `failure` says that the node is unreachable.
    }
    if (!signal.aborted) onError(failure);
  }
}

/** Yields the `data` line of each server-sent event. @param {Response} response */
async function* readEventData(response) {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  for (let chunk = await reader?.read(); chunk && !chunk.done; chunk = await reader?.read()) {
    const lines = chunk.value.split("\n");
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop() ?? "";
    for (const line of lines) if (line.startsWith("data: ")) yield line.slice("data: ".length);
  }
}

function createUnreachableError() {
  return new ApiError("unreachable", "The node on this device does not respond.");
}

/** @param {string} method @param {string} path @param {object | undefined} body @param {AbortSignal} signal */
function sendRequest(method, path, body, signal) {
  return fetch(path, { method, headers: createHeaders(), body: body && encodeJson(body), signal });
}

function createHeaders() {
  return { Authorization: `Bearer ${encodeURI(getToken() ?? "")}`, "Content-Type": "application/json" };
}

/** A reviver makes parsing several times slower, so only a text with a number of 16 digits gets one. @param {string} text */
export function parseJson(text) {
  return JSON.parse(text, /[:,[]\s*-?\d{16}/.test(text) ? preserveLargeInteger : undefined);
}

/**
 * Keeps 64-bit integers exact, as `bigint`.
 * @param {string} _key @param {unknown} value @param {{source?: string}} [context]
 */
function preserveLargeInteger(_key, value, context) {
  const source = context?.source ?? "";
  return typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(source) ? BigInt(source) : value;
}
