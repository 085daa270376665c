// The client of the node's HTTP API. The token travels only in the Authorization header.

/** @typedef {string | number | bigint | boolean} Value */
/** @typedef {{id: string, name: string | null, state: "active" | "joining" | "absent"}} Board */
/** @typedef {{id: string, fields: Record<string, Value>, counters: Record<string, number | bigint>}} Item */
/** @typedef {{items: Item[], next: string | null}} ItemPage */
/** @typedef {{op: string, board: string, item: string} & Record<string, unknown>} Operation */

const TOKEN_KEY = "ridgesync-token";
const RECONNECT_DELAY_MS = 1000;

export class ApiError extends Error {
  /** @param {string} code @param {string} message */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

export function getToken() {
  return localStorage.getItem(TOKEN_KEY);
}

/** @param {string | null} token `null` signs out. */
export function setToken(token) {
  if (token === null) localStorage.removeItem(TOKEN_KEY);
  else localStorage.setItem(TOKEN_KEY, token);
}

/** Returns random hexadecimal digits. `crypto.randomUUID` is missing on plain HTTP origins. */
export function generateId() {
  return [...crypto.getRandomValues(new Uint8Array(12))].map((byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * @template Result
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<Result>}
 */
export async function requestJson(method, path, body) {
  return JSON.parse(await (await sendRequest(method, path, body)).text(), preserveLargeInteger);
}

/** @param {boolean} isReplicatedOnly @returns {Promise<Board[]>} sorted by name */
export async function listBoards(isReplicatedOnly) {
  /** @type {{boards: Board[]}} */
  const { boards } = await requestJson("GET", `v1/boards?replicated_only=${isReplicatedOnly}`);
  const collator = new Intl.Collator(undefined, { numeric: true });
  return boards.sort((left, right) => collator.compare(left.name ?? left.id, right.name ?? right.id));
}

/** @param {string} board @param {Record<string, string>} query @returns {Promise<ItemPage>} */
export function listItems(board, query) {
  return requestJson("GET", `v1/boards/${board}/items?${new URLSearchParams(query)}`);
}

/**
 * Calls `onChange` when change events arrive, and after each connection, when some may have been missed. The
 * console then reads again, so it ignores the events' content. `EventSource` cannot send the token in a header.
 * @param {() => void} onChange
 */
export async function followChanges(onChange) {
  for (;;) {
    try {
      const reader = (await sendRequest("GET", "v1/changes")).body?.getReader();
      do onChange();
      while (reader && !(await reader.read()).done);
    } catch {
      // The periodic refresh reports that the node is unreachable.
    }
    await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS));
  }
}

/** @param {string} method @param {string} path @param {object} [body] */
async function sendRequest(method, path, body) {
  const headers = { Authorization: `Bearer ${encodeURI(getToken() ?? "")}`, "Content-Type": "application/json" };
  const response = await fetch(path, { method, headers, body: body && JSON.stringify(body) }).catch(() => {
    throw new ApiError("unreachable", "The node on this device does not respond.");
  });
  if (response.ok) return response;
  const { error } = await response.json();
  throw new ApiError(error.code, error.message);
}

/**
 * Keeps 64-bit integers exact, as `bigint`.
 * @param {string} _key @param {unknown} value @param {{source?: string}} [context]
 */
function preserveLargeInteger(_key, value, context) {
  const source = context?.source ?? "";
  return typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(source) ? BigInt(source) : value;
}
