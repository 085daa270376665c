// Display text for boards, items, sizes and times.

/** @typedef {import("./api.js").Board} Board */
/** @typedef {import("./api.js").Item} Item */

/**
 * Labels the boards that match `search`. A name that several boards share is followed by the id.
 * @param {Board[]} boards
 * @param {string} search
 */
export function labelBoards(boards, search = "") {
  /** @type {Map<string | null, number>} */
  const nameCounts = new Map();
  for (const { name } of boards) nameCounts.set(name, (nameCounts.get(name) ?? 0) + 1);
  const pattern = search.trim().toLowerCase();
  return boards
    .map(({ id, name, state }) => {
      const label = name === null ? id : nameCounts.get(name) === 1 ? name : `${name} (${id})`;
      return { value: id, label, state };
    })
    .filter(({ value, label }) => value === pattern || label.toLowerCase().includes(pattern));
}

/** @param {Item} item */
export function formatTitle(item) {
  return String(item.fields.title ?? item.fields.name ?? "") || item.id;
}

/** Lists the fields other than the one that `formatTitle` shows. @param {Item} item */
export function formatFields(item) {
  const titleField = "title" in item.fields ? "title" : "name";
  const fields = Object.entries(item.fields).filter(([name]) => name !== titleField);
  return fields.map(([name, value]) => `${name}: ${value}`).join(" · ");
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
export function formatDuration(seconds) {
  if (seconds < 60) return "under a minute";
  if (seconds < 7200) return formatCount(Math.floor(seconds / 60), "minute");
  return seconds < 172800
    ? formatCount(Math.floor(seconds / 3600), "hour")
    : formatCount(Math.floor(seconds / 86400), "day");
}
