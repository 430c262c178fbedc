// Messages that have yet to be seen. Opening their conversation is not enough: each must have been on screen.

import { call, keyBytes } from "./api.js";
import { ask, attempt, find } from "./dom.js";
import { plural, t } from "./language.js";

/** @import { Conversation, Entry, Unread } from "./api.js" */

/** One that is on screen at two looks in a row was not just scrolled past. */
const LOOK_MILLISECONDS = 400;
/** The program lists more than this. */
const COUNTED_MAX = 99;
const LINE_PIXELS = 32;
/** A browser scrolls by whole pixels. */
const SLACK_PIXELS = 2;

const scroller = find("div", "scroller");

/**
 * The unread ones on the page.
 * @type {number[]}
 */
let unseen = [];
/**
 * The ends of messages that were on screen at the last look, and those that have been at two in a row.
 * @type {string[]}
 */
let glimpsed = [];
const seen = new Set();

/**
 * @param {Conversation | undefined} open
 * @param {Entry[]} shown
 * @param {Unread} unread
 * @param {(row: number) => Promise<void>} goTo
 */
export function showUnread(open, shown, { urgent, first }, goTo) {
  unseen = shown.filter(({ unread, urgent, textless }) => unread && !(urgent && textless)).map(({ row }) => row);
  const alarms = urgent.filter((row) => !isInView(row));
  find("div", "unseen").hidden = alarms.length === 0;
  find("span", "unseen-text").textContent = plural(
    alarms.length,
    "{count} urgent message that you have not seen",
    "{count} urgent messages that you have not seen",
  );
  find("button", "show-unseen").onclick = attempt(() => goTo(alarms[0]));

  const others = first.filter((row) => !urgent.includes(row) && !isInView(row));
  find("div", "unread").hidden = others.length === 0;
  find("span", "unread-text").textContent =
    others.length > COUNTED_MAX
      ? t("Over {count} unread messages", { count: COUNTED_MAX })
      : plural(others.length, "{count} unread message", "{count} unread messages");
  find("button", "show-unread").onclick = attempt(() => goTo(others[0]));
  find("button", "mark-read").onclick = attempt(async () => {
    const question = t("Mark them as read without seeing them? Urgent ones stay unread.");
    if (await ask(question, t("Mark as read")))
      await call("MarkRead", { conversation: keyBytes(open?.key ?? ""), row: open?.last?.row });
  });
}

/**
 * Which of a message's two ends are on screen. A tall one never has both.
 * @param {number} row
 */
function endsInView(row) {
  const [box, frame] = [document.getElementById(`m${row}`)?.getBoundingClientRect(), scroller.getBoundingClientRect()];
  if (!box || box.height === 0) return [];
  const line = Math.min(LINE_PIXELS, box.height);
  /** @param {number} top */
  const shows = (top) => top >= frame.top - SLACK_PIXELS && top + line <= frame.bottom + SLACK_PIXELS;
  return [shows(box.top) && `${row}:start`, shows(box.bottom - line) && `${row}:end`].filter((end) => end !== false);
}

/** @param {number} row */
function isInView(row) {
  return endsInView(row).length === 2;
}

setInterval(
  attempt(async () => {
    const isCovered = document.hidden || document.querySelector("dialog[open]");
    const before = glimpsed;
    glimpsed = isCovered ? [] : unseen.flatMap(endsInView);
    glimpsed.filter((end) => before.includes(end)).forEach((end) => seen.add(end));
    const rows = unseen.filter((row) => seen.has(`${row}:start`) && seen.has(`${row}:end`));
    if (rows.length > 0) await call("MarkSeen", { rows });
  }),
  LOOK_MILLISECONDS,
);
