// Urgent messages that have yet to be seen. Opening their conversation is not enough: each must have been on screen.

import { act } from "./api.js";
import { attempt, find } from "./dom.js";
import { count } from "./format.js";

/** One that is on screen at two looks in a row was not just scrolled past. */
const LOOK_MILLISECONDS = 400;

const scroller = find("div", "scroller");

/** @type {number[]} */
let unseen = [];
/** @type {number[]} */
let glimpsed = [];

/**
 * @param {number[]} rows The open conversation's, oldest first.
 * @param {(row: number) => Promise<void>} goTo
 */
export function showUnseen(rows, goTo) {
  unseen = rows;
  const hidden = rows.filter((row) => !isInView(row));
  find("div", "unseen").hidden = hidden.length === 0;
  find("span", "unseen-text").textContent = `${count(hidden.length, "urgent message")} that you have not seen`;
  find("button", "show-unseen").onclick = attempt(() => goTo(hidden[0]));
}

/** @param {number} row */
function isInView(row) {
  const [box, frame] = [document.getElementById(`m${row}`)?.getBoundingClientRect(), scroller.getBoundingClientRect()];
  if (!box || box.height === 0) return false;
  const visible = Math.min(box.bottom, frame.bottom) - Math.max(box.top, frame.top);
  return visible >= Math.min(box.height - 1, frame.height / 2);
}

setInterval(
  attempt(async () => {
    const isCovered = document.hidden || document.querySelector("dialog[open]");
    const before = glimpsed;
    glimpsed = isCovered ? [] : unseen.filter(isInView);
    for (const row of glimpsed.filter((row) => before.includes(row))) await act("mark_seen", { row });
  }),
  LOOK_MILLISECONDS,
);
