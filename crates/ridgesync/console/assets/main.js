// The entry point: sign-in, navigation and the refresh loop.

import { AlertView } from "./alerts.js";
import { followChanges, getToken, hasErrorCode, isStreamOwner, setToken } from "./api.js";
import { BoardView } from "./board-view.js";
import { ConflictView } from "./conflict-view.js";
import { formatError, getElement, getInput } from "./dom.js";
import { FleetView } from "./fleet-view.js";
import { QueryView } from "./query-view.js";
import { loadStatus } from "./status.js";
import { renderHeader, renderStatus, renderUnknownStatus } from "./status-view.js";
import { openSyncForm, renderSyncAge } from "./sync.js";
import { resumeUnresolvedWrites } from "./writes.js";

/** Status, board names and sessions change without a change event, so they are polled. */
const POLL_INTERVAL_MS = 3000;
/** Alerts are polled too, since a browser has only six connections to the node for the streams of all tabs. */
const ALERT_POLL_INTERVAL_MS = 1000;

// Status and conflicts scan the node's data, so they wait longer between refreshes than the board does.
const requestBoardRefresh = createRefresher(1, () => boardView.refresh());
const requestStatusRefresh = createRefresher(5, refreshStatus);
const requestConflictRefresh = createRefresher(5, () => conflictView.refresh());
const requestFleetRefresh = createRefresher(2, () => fleetView.refresh());
const requestQueryRefresh = createRefresher(1, () => queryView.refresh());
const requestAlertRefresh = createRefresher(1, () => alertView.refresh());
const alertView = new AlertView(() => requestAlertRefresh(true));
const boardView = new BoardView(() => requestBoardRefresh(true));
const fleetView = new FleetView(() => requestFleetRefresh(true));
const conflictView = new ConflictView(() => requestConflictRefresh(true), showBoard);
const queryView = new QueryView(requestQueryRefresh, showBoard);

/** @param {string} board @param {string} [search] */
function showBoard(board, search) {
  boardView.selectBoard(board, search);
  showView("boards");
}

/** @param {boolean} isAwaited Whether the user has just asked for what the visible view shows. */
function requestRefresh(isAwaited = false) {
  const isShown = (/** @type {string} */ view) => !getElement(`${view}-view`).hidden;
  queryView.setFollowing(isShown("query") && isStreamOwner());
  // These two views do not need an archive's 20,000 boards.
  if (isShown("fleet")) requestFleetRefresh(isAwaited);
  else if (isShown("query")) requestQueryRefresh(isAwaited);
  else requestBoardRefresh(isAwaited && isShown("boards"));
  requestStatusRefresh(isAwaited && isShown("status"));
  if (isAwaited) requestAlertRefresh(true);
  if (isShown("conflicts")) requestConflictRefresh(isAwaited);
}

async function refreshStatus() {
  const status = await loadStatus().catch((error) => {
    renderUnknownStatus();
    throw error;
  });
  // Another tab may have signed in since the node refused the token.
  showApplication();
  renderHeader(status);
  renderSyncAge(status.current_as_of_s);
  boardView.renderBoardState();
  await renderStatus(status);
}

/**
 * Returns a function that requests a call of `refresh`. Requests during a call, or during the delay after
 * it, are coalesced into one further call. A request with `isAwaited` skips the delay.
 * @param {number} delayFactor The delay as a multiple of the call's duration, which bounds the node's load.
 * @param {() => Promise<void>} refresh
 */
function createRefresher(delayFactor, refresh) {
  let [isRunning, isRequested, errorText] = [false, false, ""];
  const banner = getElement("refresh-error");
  let [skipsDelay, endDelay] = [false, () => {}];
  return async (isAwaited = false) => {
    isRequested = true;
    skipsDelay ||= isAwaited;
    if (isAwaited) endDelay();
    if (isRunning) return;
    isRunning = true;
    while (isRequested && !document.hidden) {
      [isRequested, skipsDelay] = [false, false];
      const startTime = performance.now();
      try {
        await refresh();
        if (banner.textContent === errorText) banner.textContent = "";
      } catch (error) {
        if (hasErrorCode(error, "unauthorized")) showSignIn("The node refused this token.");
        errorText = `${formatError(error)} This page may be out of date.`;
        banner.textContent = errorText;
      }
      if (skipsDelay) continue;
      await new Promise((resolve) => {
        endDelay = () => resolve(null);
        setTimeout(endDelay, Math.min(POLL_INTERVAL_MS, 50 + delayFactor * (performance.now() - startTime)));
      });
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
  requestRefresh(true);
}

function showApplication() {
  getElement("application").hidden = false;
  getElement("sign-in").hidden = true;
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

function handleChange() {
  dispatchEvent(new Event("boardschanged"));
  requestConflictRefresh();
  requestRefresh();
}

function startApplication() {
  showApplication();
  for (const button of document.querySelectorAll("button")) {
    if (button.dataset.view) button.onclick = () => showView(button.dataset.view);
  }
  getElement("sync").onclick = openSyncForm;
  getElement("sign-out").onclick = () => restartWithToken(null);
  showView("boards");
  resumeUnresolvedWrites();
  addEventListener("formsubmitted", () => requestRefresh(true));
  // The owner of the streams may have crashed or been suspended.
  setInterval(() => (isStreamOwner() ? requestRefresh() : handleChange()), POLL_INTERVAL_MS);
  setInterval(requestAlertRefresh, ALERT_POLL_INTERVAL_MS);
  followChanges(handleChange);
}

getElement("sign-in").onsubmit = () => restartWithToken(getInput("token").value.trim());
addEventListener("hashchange", () => importFragmentToken() && location.reload());
importFragmentToken();
if (getToken()) startApplication();
else showSignIn("");
