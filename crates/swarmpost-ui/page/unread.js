// Messages that have yet to be seen. Opening their conversation is not enough: each must have been on screen.

import { act } from "./api.js";
import { ask, attempt, find } from "./dom.js";
import { count } from "./format.js";

/** @import { Conversation, Entry, Unread } from "./api.js" */

/** One that is on screen at two looks in a row was not just scrolled past. */
const LOOK_MILLISECONDS = 400;
/** The program lists more than this. */
const COUNTED_MAX = 99;

const scroller = find("div", "scroller");

/**
 * The unread ones on the page.
 * @type {number[]}
 */
let unseen = [];
/** @type {number[]} */
let glimpsed = [];

/**
 * @param {Conversation | undefined} open
 * @param {Entry[]} shown
 * @param {Unread} unread
 * @param {(row: number) => Promise<void>} goTo
 */
export function showUnread(open, shown, { urgent, first }, goTo) {
  unseen = shown.filter(({ unread }) => unread).map(({ row }) => row);
  const alarms = urgent.filter((row) => !isInView(row));
  find("div", "unseen").hidden = alarms.length === 0;
  find("span", "unseen-text").textContent = `${count(alarms.length, "urgent message")} that you have not seen`;
  find("button", "show-unseen").onclick = attempt(() => goTo(alarms[0]));

  const others = first.filter((row) => !urgent.includes(row) && !isInView(row));
  find("div", "unread").hidden = others.length === 0;
  find("span", "unread-text").textContent =
    others.length > COUNTED_MAX ? `Over ${COUNTED_MAX} unread messages` : count(others.length, "unread message");
  find("button", "show-unread").onclick = attempt(() => goTo(others[0]));
  find("button", "mark-read").onclick = attempt(async () => {
    const question = "Mark them as read without seeing them? Urgent ones stay unread.";
    if (await ask(question, "Mark as read")) await act("mark_read", { key: open?.key, row: open?.last?.row });
  });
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
    const rows = glimpsed.filter((row) => before.includes(row));
    if (rows.length > 0) await act("mark_seen", { rows });
  }),
  LOOK_MILLISECONDS,
);
