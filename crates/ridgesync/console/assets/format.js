// Display text for boards, items, sizes and times.

/** @import {Item, Value} from "./api.js" */

/** The node's clock minus the browser's, in seconds. */
let clockDifferenceS = 0;

/**
 * Returns users' text for use in a sentence. If it may have right-to-left letters, which start at U+0590, or
 * direction controls, Unicode isolates keep it from reordering its neighbors. A line end closes an isolate, so each
 * line gets its own.
 * @param {Value} value
 */
export function isolateText(value) {
  const text = formatValue(value);
  return /[\u0590-\uffff]/.test(text) ? text.replace(/[^\n\r\u0085\u2029]+/g, "\u2068$&\u2069") : text;
}

/** @param {Value} value */
export function formatValue(value) {
  if (typeof value !== "object") return String(value);
  return value.name ? `${value.name} (${formatBytes(value.size)})` : `attachment of ${formatBytes(value.size)}`;
}

/** @param {Pick<Item, "fields">} item */
export function getTitleField(item) {
  return "title" in item.fields ? "title" : "name";
}

/** @param {Pick<Item, "id" | "fields">} item */
export function formatTitle(item) {
  return isolateText(formatValue(item.fields[getTitleField(item)] ?? "").trim() || item.id);
}

/** @param {string} name @param {Value | null} value */
export function formatField(name, value) {
  return `${isolateText(name)}: ${value === null ? "(none)" : isolateText(value)}`;
}

/** @param {number} nowS The node's time, in Unix seconds. */
export function setNodeTime(nowS) {
  clockDifferenceS = nowS - Date.now() / 1000;
}

export function getNodeTimeS() {
  return Date.now() / 1000 + clockDifferenceS;
}

/** @param {number | null} timeS @param {string} nullText */
export function formatAge(timeS, nullText = "never") {
  return timeS === null ? nullText : `${formatDuration(getNodeTimeS() - timeS)} ago`;
}

/** @param {number} timeS */
export function formatTime(timeS) {
  return new Date(timeS * 1000).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
}

/** @param {{bytes_sent: number, bytes_received: number}} traffic */
export function formatTraffic(traffic) {
  return `${formatBytes(traffic.bytes_sent)} sent, ${formatBytes(traffic.bytes_received)} received`;
}

/** @param {number} count @param {string} noun */
export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.min(3, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB"][exponent]}`;
}

/** @param {number} seconds */
function formatDuration(seconds) {
  if (seconds < 60) return "under a minute";
  if (seconds < 7200) return formatCount(Math.floor(seconds / 60), "minute");
  return seconds < 172800
    ? formatCount(Math.floor(seconds / 3600), "hour")
    : formatCount(Math.floor(seconds / 86400), "day");
}
