// The entry point: sign-in, navigation and the refresh loop.

import { ApiError, followChanges, getToken, setToken } from "./api.js";
import { BoardView } from "./board-view.js";
import { refreshConflicts } from "./conflict-view.js";
import { formatError, getElement, getInput } from "./dom.js";
import { openSyncForm, refreshStatus } from "./status-view.js";

/** Status, board names and sessions change without a change event, so they are polled. */
const POLL_INTERVAL_MS = 3000;

// Status and conflicts scan the node's data, so they wait longer between refreshes than the board does.
const requestBoardRefresh = createRefresher(1, () => boardView.refresh());
const requestSummaryRefresh = createRefresher(5, refreshSummary);
const boardView = new BoardView(requestBoardRefresh);
let areConflictsStale = true;

function requestRefresh() {
  requestBoardRefresh();
  requestSummaryRefresh();
}

async function refreshSummary() {
  /** @param {string} id */
  const getBoardName = (id) => boardView.boards.find((board) => board.id === id)?.name ?? `board ${id}`;
  await refreshStatus(getBoardName);
  if (!areConflictsStale && getElement("conflicts-view").hidden) return;
  areConflictsStale = false;
  /** @param {string} id */
  const isActive = (id) => boardView.boards.some((board) => board.id === id && board.state === "active");
  await refreshConflicts(getBoardName, isActive, (board, item) => {
    boardView.selectBoard(board, item);
    showView("boards");
  });
}

/**
 * Returns a function that requests a call of `refresh`. Requests during a call, or during the delay after
 * it, are coalesced into one further call.
 * @param {number} delayFactor The delay as a multiple of the call's duration, which bounds the node's load.
 * @param {() => Promise<void>} refresh
 */
function createRefresher(delayFactor, refresh) {
  let [isRunning, isRequested, errorText] = [false, false, ""];
  const banner = getElement("refresh-error");
  return async () => {
    isRequested = true;
    if (isRunning) return;
    isRunning = true;
    while (isRequested && !document.hidden) {
      isRequested = false;
      const startTime = performance.now();
      try {
        await refresh();
        if (banner.textContent === errorText) banner.textContent = "";
      } catch (error) {
        if (error instanceof ApiError && error.code === "unauthorized") showSignIn("The node refused this token.");
        errorText = `${formatError(error)} This page may be out of date.`;
        banner.textContent = errorText;
      }
      const delayMs = Math.min(POLL_INTERVAL_MS, 50 + delayFactor * (performance.now() - startTime));
      await new Promise((resolve) => setTimeout(resolve, delayMs));
    }
    isRunning = false;
  };
}

/** @param {string | undefined} name */
function showView(name) {
  for (const button of document.querySelectorAll("nav button")) {
    const view = button.getAttribute("data-view");
    button.ariaCurrent = String(view === name);
    getElement(`${view}-view`).hidden = view !== name;
  }
  requestRefresh();
}

/** @param {string} message */
function showSignIn(message) {
  getElement("application").hidden = true;
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = message;
}

/** @param {string | null} token */
function restartWithToken(token) {
  setToken(token);
  location.reload();
}

/** Moves a token from the URL fragment, which browsers never send, to local storage. */
function importFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return false;
  setToken(token);
  history.replaceState(null, "", location.pathname);
  return true;
}

function startApplication() {
  getElement("application").hidden = false;
  for (const button of document.querySelectorAll("button")) {
    if (button.dataset.view) button.onclick = () => showView(button.dataset.view);
  }
  getElement("sync").onclick = openSyncForm;
  getElement("sign-out").onclick = () => restartWithToken(null);
  showView("boards");
  addEventListener("formsubmitted", requestRefresh);
  document.addEventListener("visibilitychange", requestRefresh);
  setInterval(requestRefresh, POLL_INTERVAL_MS);
  followChanges(() => {
    areConflictsStale = true;
    requestRefresh();
  });
}

getElement("sign-in").onsubmit = () => restartWithToken(getInput("token").value.trim());
addEventListener("hashchange", () => importFragmentToken() && location.reload());
importFragmentToken();
if (getToken()) startApplication();
else showSignIn("");
