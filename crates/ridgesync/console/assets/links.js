// What each link has cost.

import { getJson } from "./api.js";
import { createElement, createParagraph, createRow } from "./dom.js";
import { formatBytes, formatTraffic, isolateText } from "./format.js";
import { createLoadingElement, Form } from "./forms.js";

/** @import {LinkUsage} from "./status.js" */

const DAY_COUNT = 14;
/** The uplinks that a day lists, the costliest first. */
const MAX_LINK_COUNT = 50;

/** @param {LinkUsage[]} links @param {boolean} isUplink */
export function sumBytes(links, isUplink) {
  return links.filter((link) => link.is_uplink === isUplink).reduce((sum, link) => sum + countBytes(link), 0);
}

export function openLinkUsage() {
  const list = createLoadingElement(async () => {
    /** @type {{days: {start_s: number, links: LinkUsage[]}[]}} */
    const { days } = await getJson("v1/links", { day_count: DAY_COUNT });
    return days.length ? days.map(createDaySection) : [`No traffic in the last ${DAY_COUNT} days.`];
  });
  new Form("Bytes by link and day", [list]);
}

/** @param {{start_s: number, links: LinkUsage[]}} day */
function createDaySection({ start_s: startS, links }) {
  const uplinks = links.filter((link) => link.is_uplink).sort((left, right) => countBytes(right) - countBytes(left));
  const rows = uplinks.slice(0, MAX_LINK_COUNT).map((link) => {
    const total = createParagraph(formatBytes(countBytes(link)), "count");
    return createRow(`Uplink with ${isolateText(link.peer_name)}`, [formatTraffic(link)], total);
  });
  const date = new Date(startS * 1000).toISOString().slice(0, 10);
  return createElement(
    "section",
    {},
    createElement("h3", {}, `${date} UTC: ${formatBytes(sumBytes(links, true))} on uplinks`),
    ...rows,
    createParagraph(uplinks.length > rows.length ? `${uplinks.length - rows.length} smaller uplinks` : ""),
    createParagraph(`Local networks: ${formatBytes(sumBytes(links, false))}`, "empty"),
  );
}

/** @param {LinkUsage} link */
function countBytes(link) {
  return link.bytes_sent + link.bytes_received;
}
